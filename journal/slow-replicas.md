# Slow replicas

## Problem

A killed replica cost 3 s, but one at 15% of its CPU or 2% of its link cost up to a whole further round. It still wrote its heartbeats and answered probes, so it kept its partitions.
Its gateways' fetches, etcd's leadership, the second member's reads and a third of the large blobs also went through it. On virtual machines, 75% of stolen time turned [23 s into 60 s](platform-rounds.md).
Three special cases existed: a link test after an abandoned round, a back-off after two failed writes, and a check for a slow etcd leader. The first two acted only after the harm, and none saw the CPU.

## Options

Only the last was built. The others were rejected on paper.

| option | verdict |
| --- | --- |
| Hand over when the owner's requests wait too long | Under overload every owner would. Behind a slow link the requests wait in the network, where the owner cannot see them. It says nothing about a standby that has no load. |
| Compare the latency of pings between the replicas | The only owner of a small cluster saturates its link with a version, and would lose to an idle standby. So would a distant replica. A demoted replica has no load, looks healthy, and returns. |
| Read the kernel's counters: stolen time, throttling, retransmissions | Each shows one cause, and none shows a stopped process or a wrong MTU. Stolen time remains as a reason to test. |
| Test continuously | 0.4 s of a core per test is too much for a healthy cluster. |
| Cheap probes start a test of capacity, which the peers run at the same time | Chosen. The replica's own load counts as speed, so "busy" and "slow" differ. The same test shows the recovery. One key in etcd then moves every role. |

## Results

Real processes on a 32-core machine that other jobs shared, with one core per replica and three for the generator. The faulty replica leads the rounds and etcd. Each cell has three rounds of one run,
with the fault 19 s before the opening, 10 s after it, and 25 s (sliced) or 35 s (dense) after it. Times are seconds until 99% of the gateways hold the version. "Before" is 54531a7b.
Before and after did not alternate, and the later runs include other changes. They span 29a97e37 to 41b9a675.

| fault | sliced, before | sliced, after | dense, before | dense, after |
| --- | --- | --- | --- | --- |
| none (one round) | 47.0 | 47.7 | not measured | 51.1 |
| 15% of the CPU | 87.8, 59.3, 57.3 | 49.2, 47.7, 50.9 | 63.9, 60.2, 58.8 | 52.1, 52.3, 51.8 |
| 2% of the link, in the machine's own queue | 59.0, 61.1, 64.2 | 48.3, 48.8, 48.6 | not measured | 51.8, 52.1, 55.3 |
| 2% of the link, at a router | 95.2, 66.0, 77.4 | 48.0, 48.7, 48.0 | 53.1, 56.0, 63.4 | 52.1, 52.2, 55.8 |

The command is `wake_storm.py --sensors 340000 --seed 81 --link-mbps 1000 --cores 1 --lead 20 --settle 4 --idle 0 --rounds 4 --throttle-after -19 --slow-link-after 10`. `--routed-links` moves the link's limit to a router.

The sliced fleet has 340,000 sensors and links of 1 Gbit/s. The dense one is a fifth of `dense_million`, with 200 Mbit/s. The worst round after the change is 1.09 times a healthy one.
Small tests shared the generator's cores during some rounds, before and after. One such healthy sliced round took 66 s, without a takeover, and did not repeat; its cause is not known.

With 340,000 sliced sensors, one round each: a follower's CPU 48.6 and its link 49.2; the leader's disk, stalled for 0.3 s at a time, 48.4; a cut between the leader and one follower 50.8; a restart of each replica in turn 49.4.
The cut and the restarts needed no change: the ordinary failover replaces a replica that has lost etcd's leader.

A throttle is found 0.8 to 2.4 s after it begins, and the partitions move about a second later or sooner. A slow link shows only under load, so it took 2 to 12 s. In the runs of this table, every verdict was the injected fault,
and no round without a fault had a takeover.

With all three replicas at 20% of their CPU and 60,000 dense sensors, 24 comparisons marked none, and no owner changed (one round of 57.5 s). Nor did one in two rounds of `distant_replicas.py`.

**`platform` misses the goal of 1.15.** Its round is short, so a stall of 3 s delays the publication, and two links need 1.5 times as long for the version: that alone is 1.12.
With a seventh of the fleet and an early version of the rules, a throttle 5 s after the opening gave 27.9 s against 21.5. At full size on separate machines it gave 33.0 against 23.6, where a kill gives 32.6.
Letting a replica that lacks only CPU go on sending versions could recover part of that. It was not tried.

## What failed first

| first version | what happened | now |
| --- | --- | --- |
| The slow replica transferred etcd's leadership, and wrote its key itself | With a dense model and a link of 3 Mbit/s, the transfer took 9 s, in which swaps timed out everywhere, and healthy owners lost theirs | After 0.5 s it restarts its member, because the others' election does not need its link. A peer writes the key. The first takeover followed the verdict by 2.7 s instead of 7.5 s (one round each, of different fleets) |
| Only the comparisons counted as evidence | A throttle needed two, and was found after 3.6 s | The first test counts too, and a test takes 0.4 s |
| A peer's link test ended as soon as it reached full speed | With all replicas at 20% of their CPU, results scattered from 0.02 to 1.0, and two replicas blamed their links | A peer's test lasts its whole duration. A test of the link, the disk or etcd counts only if the process ran during it |
| A member without a leader counted as slow, and a peer's answer could be late | When a cut healed, the peers' late tests showed full speed, and the healthy replica was marked | That case is gone, and a replica repeats its test until the peers have answered |
| The rule for a returning replica also applied to a slow owner | All standbys raced, and the cold one won twice in six rounds, probably because the transfer dropped the first one's swap | They take turns, and the key is written after the transfer |
| Stolen time above the busy time started a test | An idle virtual core has that at every wake-up: about eight needless tests per replica and round | It must also exceed 15% of the idle time |
| Tests ran from the start of a replica | After a power cut, owners came after 6 s instead of 2.9 | None in the first 10 s |

## Fault schedules

`fault_schedules.py --kinds` ran the five kinds of `kinds/slowness.py`, `cut_one_link_for_a_round` and `restart_replicas_in_turn` with seeds 0 to 6. With `--dithered`, seeds 9 to 17 added `cut_all_power` and `slow_down_cpu_for_a_round`.
No promise was violated. Seed 10 timed out, on a saturated machine, while it waited for `status` to name a replica whose link had a queue of over 6 s. That replica had lost its partitions after 2.6 s, and every round published.
The two kinds that damage a link now also accept "not ready", and the seed passes.

## Limits

- With one of three replicas down, no majority can be faster, so nothing is handed over. Every commit needs the slow one then anyway.
- A link above 100 Mbit/s, or a fifth of `round.link_bps`, always passes. So does a processor that is slow but never withheld, as with thermal throttling.
- A link on which no request gets through in 6 s allows no comparison. The ordinary failover then replaces the replica.
- Stolen time was not injected here. The throttle stops the processes for 85 ms of every 100.
- The probes' cost was not measured alone.
