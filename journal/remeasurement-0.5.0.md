# Figures that were measured again for release 0.5.0

All ran on eight cores of a 32-core virtual machine. Other work saturated the rest, and the hypervisor withheld up to a quarter of the time. Simulations used the idle time of the same eight cores, at the lowest priority.
Misses are in bold.

## Slow and restarted replicas (real processes)

`wake_storm.py --sensors 340000 --cores 1 --lead 20 --settle 0 --idle 0 --recovery 5 --skip-limit --skip-audit --power-cut-duration 24`, with one option per faulty round, and five cores for the generator.
Sliced runs add `--link-mbps 1000`, and dense ones `--link-mbps 340 --scenario benchmarks/scenarios/dense_million.toml`. There are two partitions, and the faulty replica leads the rounds and etcd.
Each cell has three rounds of one run, with the fault 19 s before the opening, and 10 and 25 s after it. Times are seconds until 99% of the gateways hold the version. Every version matched the acknowledged updates.

| fault | goal | sliced | dense |
| --- | --- | --- | --- |
| none: first round; second; first with `--routed-links` | | 47.5; 47.6; 47.7 | 52.0; 51.3; 51.5 |
| 15% of the CPU | 1.15 times that | 48.0, 47.3, 50.4 | 53.7, 53.6, 52.5 |
| 2% of the link, in the machine's own queue | the same | 48.0, 48.8, 48.9 | 56.5, 53.0, 52.5 |
| 2% of the link, at a router | the same | 50.5, 48.3, 49.3 | 54.4, 51.8, 52.2 |
| the disk stalls for 0.3 s at a time | | 50.5, 48.3, 48.5 | 54.5, 55.4, 51.8 |
| a cut between the leader and the other owner | | 58.9, 50.9, 48.6 | 60.8, 52.6, 53.3 |
| a restart of each replica in turn | | 52.5, 51.9, 52.0 | 61.3, 54.6, 61.8 |
| all replicas down, always from 19 s before the opening until 5 s after it | 55 | **64.2, 71.4, 68.9** | **71.2, 79.7, 75.0** |
| then ready, s after the opening | 11 | 12.6, 16.6, 16.0 | 15.5, 18.7, 15.7 |
| its jobs per update (healthy: 1.12 and 1.13) | 10% more | 1.14, 1.13, 1.13 | 1.19, 1.18, 1.12 |

The rows from the router to the restarts had `--routed-links`, and disk images of 4 GB instead of 1. Their dense run is of 945dcd54, and all others are of 8d4beb2b. Seeds are 81 to 84.

- **No owner changed without a fault,** in these six healthy rounds or the three below. A slow replica cost exactly its own partition. A cut moves that of the replica that lost etcd's leader.
- **The outage misses its goal, which is [below the simulated limit](reconnection-storms.md#an-outage-from-the-announcement-into-the-round).** A sliced round ends 52 to 55 s after the replicas are ready, and a dense one 56 to 61 s.
  In the slowest sliced start, the supervisors took 1.2 s, the gate and etcd 1.3, the workers' imports and catch-up 3.6, and the replay 4.2. The outage ran only with the limit on the machine.
- **A cut before the opening costs 10 s,** and the cause is not isolated. In the sliced round, the cut replica logged its first failed commit at the opening, and the owners had made 242,000 offers instead of 138,000, for 1.66 jobs per update.
  In the dense round it failed at once, and the owners made 105,000 instead of 142,000.
- The generator's longest lag exceeded 0.5 s in 16 of these 48 rounds, and reached 2.6 s. A first attempt ran both models at once, with two cores for both generators, and finished no round in two minutes.

## A power cut with 10,000 gateways (real processes, 945dcd54)

`wake_storm.py --scenario benchmarks/scenarios/platform.toml --sensors 500000 --seed 91 --cores 1 --partitions 3 --link-mbps 250 --routed-links --lead 12 --settle 0 --rounds 4 --power-cut-duration 8`, with `--power-cut-after=-8` three times.

| | healthy | three cuts |
| --- | --- | --- |
| replicas ready, s (goal: 15) | | 6.2, 5.9, 6.5 |
| 99% of the gateways connected, s | | 23.7, 19.3, 19.8 |
| round, s | 19.7 | 32.6, 36.9, 29.7 |
| jobs per update | 1.18 | 1.37, 1.92, 2.11 |

The further jobs are not explained. With `--settle 0`, the gateways that stand by have not sent their deferred reports, which may contribute.

## Twice the load of the cores (real processes, 945dcd54)

The dense command above, with `--seed 85 --partitions 3 --rounds 5`, and `--throttle-after=0:all` three times. A healthy round takes 53 CPU-seconds, for which 15% of three cores need 118 s, or 2.2 times that round.

| | healthy: first; second | three throttled rounds |
| --- | --- | --- |
| round, s | 50.3; 53.3 | 98.8, 188, 264 |
| of the best throughput (goal: 90%) | | 119%, **63%**, **45%** |
| CPU-seconds | 79; 53 | 47, 84, 116 |
| check-ins, thousands | | 318, 619, 571 |
| batches per gateway | 1.0; 1.0 | 1.2, 1.7, 2.3 |
| largest replica, MB | 590; 633 | 674, 689, 705 |

No owner changed, no byte was repeated, and the jobs per update stayed at 1.12 to 1.14. The first throttled round took less CPU than the healthy one, so the best throughput is higher than this estimate.
**Delay still makes more work:** the later rounds relayed nearly twice the check-ins, and split the farms' updates over further batches. Those are new bytes, but a gateway sent up to 2.2 times as many as in a healthy round.
Why each round was slower than the last is not isolated. Overloaded links were not measured again.

## Bytes of the example network (real processes)

`running_costs.py`, with a round in every period. Each figure extrapolates the last round and the idle time to 30 days. Headers are estimated from the packet counts, and include the keepalives.

| gateways | commit | kB in each round, without the idle time | GB without headers | GB with them (goal: 0.35) |
| --- | --- | --- | --- | --- |
| three daemons with CoAP sensors | 8d4beb2b | 127, 118, 118, 118, 118 | 0.348 | **0.395** |
| three daemons with MQTT sensors | 945dcd54 | 118, 115, 117, 114 | 0.337 | **0.384** |
| 300 generated ones | 945dcd54 | 112 in the last | 0.325 | **0.369** |

The batch and the step take 0.30 GB. The [budget](dense-coding.md) left out the headers: 8 kB in the round, and 8 kB between rounds. Saving 16 kB would need a coarser coding, which the next section argues against.

The 300 gateways' rounds store 22.8 MB each, so a week takes 15.3 GB of the default quota's 21.5, with its payloads. Its receipts take 29 MB.

## The default coding against float32 (simulated)

`coding_loss.py --tasks example --noise on --codings dithered --farms 100 --jobs 1 --rounds 40 --seeds 7`, at a signal ratio of 1.1. Seeds 1 to 3 ran on 4d4ded07, and the others on 1b26ed29. The goal is 0.5%.

The best version's held-out loss changed by 0.2, 0.1, 3.2, 2.7, 3.2, -0.7, 1.1%. The mean is 1.4%, with a standard error of 0.6%, **so the goal is missed**.
The mean loss of all 40 versions rose by 2.1%. The coding multiplies the privacy noise's variance by 4.5.

Thirteen further runs added a running average of each farm's updates, which gateways sent for a time (d7b1dde5). They gave 0.35% with an error of 0.31%, and single seeds from -1.0 to 2.6%.
On their first seed, 4 bits changed the loss by -2.0%, coded steps alone by -1.7%, and coded batches alone by -0.4%, although none of them can add information.
So one seed says little, and the earlier -0.01 and 0.05%, of two seeds at a ratio of 1.5, were less exact than they looked.

## The built-in scenarios against 201b5ab (simulated, d7b1dde5)

`scenario_measures.py`: the change of the mean, in percent. The goals are 3% for delay and energy, and 10% for coverage. Three seeds are 701 to 703, and further ones start at 901. Each scenario published as many rounds as before.

| scenario | seeds | median delay | p99 delay | energy per update | coverage |
| --- | --- | --- | --- | --- | --- |
| `cellular` | 3 | 0.0 | -5.3 | -0.6 | -2.0 |
| `congested_farms` | 3 | -2.8 | +0.5 | +0.1 | -0.9 |
| `demo` | 30 | +0.4 | +2.2 | +1.2 | -0.1 |
| `frost_night` | 3 | +0.2 | +0.2 | -0.2 | -0.4 |
| `herding` | 3 | -0.7 | -0.2 | -6.4 | -0.4 |
| `hulda` | 3 | 0.0 | -0.3 | -0.1 | 0.0 |
| `hulda_field` | 3 | 0.0 | -0.2 | 0.0 | 0.0 |
| `large_drains` | 30 | +0.2 | +2.0 | -0.1 | -0.7 |
| `loss_jumps` | 3 | +0.1 | 0.0 | -0.1 | 0.0 |
| `mixed_batteries` | 3 | 0.0 | +0.3 | -0.1 | 0.0 |
| `outages` | 3 | -0.1 | 0.0 | -0.1 | 0.0 |
| `quorum_at_capacity` | 30 | 0.0 | -1.7 | -0.1 | -0.2 |
| `rain_front` | 3 | +0.2 | +0.1 | -0.1 | -1.2 |
| `slow_links` | 3 | 0.0 | -0.2 | 0.0 | 0.0 |
| `solar` | 3 | 0.0 | +5.0 | 0.0 | 0.0 |
| `solar_autumn` | 3 | 0.0 | -0.5 | 0.0 | 0.0 |
| `stale_energy` | 3 | +0.1 | 0.0 | 0.0 | 0.0 |
| `tiny` | 3 | 0.0 | 0.0 | +0.3 | 0.0 |

On the first three seeds alone, the p99 of `demo`, `large_drains`, `quorum_at_capacity` and `solar` rose by 3.2 to 5.0%.

**The [rise of 12% in `solar`](first-round.md#the-built-in-scenarios) was chance.** Its p99 is the third slowest round, at the edge of a night's energy, and one seed's changes by -23 to +41%.
On seeds 901 to 921, with 8d4beb2b, it changed by -1.0%, with a standard error of 2.8%. The p99 of all 5,755 rounds together fell from 276 to 262 s.

**The test of a solar fleet with doubled gateways** had one seed, and its bound on energy had been raised to 1.07. On seeds 0 to 19, both sources use 2 to 3% more energy with two gateways, and lose one round on four seeds.
That round moves the energy per update by 7%, so the ratio has a mean of 1.04, and ranges from 0.92 to 1.15. The test now takes the mean of seeds 1 to 8, with the original 1.05 for both energies, and allows under half a lost round.
The first four seeds alone would fail, with 1.07.

**`platform`,** at full size with seed 11 and 8d4beb2b: all 96 rounds published, with a median of 22.5 s and a p99 of 23.5 s. Of the 40,000 farms, 95% had trained after 10 rounds, and all after 37. In that day, 56% of the sensors trained.

## Other rows (real processes, 945dcd54)

| measure | goal | three runs |
| --- | --- | --- |
| `two_gateways.toml`: requests per gateway, against one gateway per farm, seeds 1 to 3 | 1.5 times | 9.9 against 7.7; 12.0 against 9.1; 10.0 against 8.2 |
| `mqtt_gateway.py --rounds 5 --period 20`: CPU-seconds of rounds 2 to 5 | 4 | 2.9, 2.7, 2.7, **4.1**; 3.3, 3.5, **4.1**, **5.3**; 4.0, 3.5, 3.9, **6.1** |
| `idle_cluster.py --duration 80`: CPU-seconds per period | 25 | **29.9, 28.1, 28.0**, of which etcd takes 20 to 21 |

The idle clusters shared their cores with a test suite, and [such a cluster takes a third more](idle-cpu.md) on idle cores. The [slow gateway](gateway-overload.md#results) was not measured again.

`dense_round.py --gateways 300` needs more than eight cores: one run of 8d4beb2b took 1.52 s against Flower's 2.92, or 0.52. The gateways draw and encode their updates within the round, on the replicas' cores, and Flower's server is one process.
A profile of the replicas has no dominant cost: checking and summing the batches take a quarter of the samples, and fsync a tenth.
