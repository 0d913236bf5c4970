# Where a dense round's time goes

## The question for separate machines

A 32-core machine cannot run 40,000 gateways beside three replicas of 4 cores. Scaled fleets leave open whether
the work per gateway outside the cohort, the first round's registrations and the replicas' 1 Gbit/s links allow
a round of 30 s at full size, and what a killed replica then costs.

All figures are from real processes on virtual machines, unless stated: three replicas of 4 cores, each capped at 1 Gbit/s outside the machine, and three or four
generators of 8 cores. `dense_million` and the sliced fleet pin each replica to 2 cores. The network is a tunnel in user space, which takes about a fifth of a replica's cores.
There were two sets of machines. The hypervisor withheld 18 to 28% of the runnable time from set A, and 10 to 20% from set B, and A's first replica was the slowest.
The figures of 0.4.0 are from other machines of the same kind, and were not repeated.

## Results

Round delays in seconds. Every version matched its acknowledged updates.

| run | limit | goal | rounds 1, 2, 3 | goal with a kill | killed in the round | killed at the publication | quorum to publication |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `platform`, aca83cba, set B | 22 | 30 | 22.9, 24.2, 25.2 | 40 | 32.6 | 39.8 | 0.2 to 0.4 |
| the same, before B's first machine was replaced | | | 22.5, 60.1, 51.0 | | | | 0.4 to 3.2 |
| `platform --incompressible`, 7f83d887, set A | 42 | 60 | 64.1, 55.5, 56.8 | 75 | 91.1 | 114 | 0.3 to 1.1 |
| `dense_million`, 70495038, set B | 50 | 55 | 66.1, 52.4, 52.3 | 62 | 57.4 | 55.2 | 0.4 to 0.9 |

The limit is the simulator's publication plus one step to every gateway at the links' rate: for `platform`, 18 s and 40,000 × 41 kB at 3 Gbit/s. In the first row the hypervisor withheld 4, 18 and 7%.

| third round | `platform` | `dense_million` |
| --- | --- | --- |
| gateways that sent a batch; batches | 3,655; 3,674 | 7,499; 7,499 |
| last batch acknowledged: half; 90%; last, s | 13.5; 17.2; 19.2 | 45.6; 49.3; 50.4 |
| published, s | 19.4 | 50.7 |
| version held: half; 90%; last, s | 22.6; 24.6; 25.8 | 51.7; 52.1; 52.5 |
| a check-in's wait: median; p99, s | 0.6; 1.3 | 2.3; 4.5 |
| an update's wait: median; p99, s | 0.7; 1.5 | 1.0; 2.2 |
| until the publication: computing; disk wait; incoming link | 28 to 42%; 1%; 8% | 40 to 48%; 1%; 6 to 7% |
| then until 90% hold the version: computing; outgoing link | 32 to 42%; 84 to 88% | 45 to 65%; 54 to 58% |
| written by each replica; CPU of all | 0.2 GB; 135 s, and 102 s for the deferred reports | 0.47 GB; 161 s |

Until the publication, the replicas wait for the farms. The last tenth of the batches come from farms with two to three times the sensors, whose jobs end later.
After it, `platform` is bound by the links, and the last gateways are those whose turn came last. The next gain would be a smaller step, or a round that ends sooner.

## The steps, on `platform`

Each row is one run, on set A unless stated, and adds to the row above. The cells are round delays in seconds.

| source | first round | later rounds | killed after 9 s | killed at the publication |
| --- | --- | --- | --- | --- |
| 0.4.0 | 257 | 237, 196 | | |
| [cohorts](cohorts.md), [single batches](dense-batches.md), 1 bit and the new close | 38.7 | 32.0, with two changes of owner | | |
| [pacing](serving-versions.md) by the delay between the replicas | 42.6 | 35.2, 26.4 | 117 | |
| at most 90% of the link, and a target delay of 20 ms; the member list only when no replica answers | 33.3 | 29.6 | 122 | |
| pacing that tolerates jitter; connections accepted at once | 28.0 | 37.0 | 38.8 | 49.8 |
| a reader waits 10 s before a further handshake (set B) | 22.2 | | | 28.4, and 39.8 in the final run |

The last row changes the machines too, so that change has no measured gain of its own. The linked entries measure the second row's parts alone, on scaled fleets or in simulation.

## What only the full size showed

- **A failover sent every gateway to partition 0.** A gateway asked that partition's port on all replicas for the member list when an attempt failed 20 s after its
  request's start. A held watch is always that old. The leader's partition could not store a segment for 80 s, and `dense_million` lost 12 s. The interval now counts from the failure,
  and any data from a replica ends it.
- **uvloop accepts one connection per iteration.** With that fixed, all four orphaned partitions failed in the same way, one for 100 s, with the cores half idle. The kernels had counted
  over 60,000 overflows of listen queues. A busy iteration takes tens of milliseconds, so 3,300 gateways needed minutes, and a replica's connection for its first write waited behind them.
  Now the queue is emptied at once. A ClientHello with the gateways' ALPN name waits in the process, and others start immediately. The takeovers then took 1.8 to 2.5 s.
  A second port for peers would also do, but changes every firewall. The source address does not tell peers apart behind a NAT.
- **A takeover that exceeds 3 s starts 13,000 handshakes,** because a standby answers a probe only once there is an owner. After a kill at the publication, takeovers took 3 to 8 s,
  and handshakes took 30% of a worker's samples while the links were a third used. Nine tenths of those gateways only read, which the standby serves, so they now wait longer.
  In the final run such takeovers still took 3 to 7 s, and the links were 35 to 43% used.
- **A pacer that follows the delay collapses on a virtual network's jitter:** 25 to 45% of the link.

[Reconnection storms](reconnection-storms.md) has the later work on these handshakes.

## Misses

- **`dense_million`'s first round takes about 65 s,** against 52 s at a twentieth of the size. It has no offers, so every job waits for a reply. We first blamed the CPU:
  346,000 requests and a million registrations. Reports every 2 s and commits every 1.2 s cut it from 223 to 188 CPU-seconds, and the round took 67.6 s. The cause is the replies' latency:
  a median of 0.8 s and a 99th percentile of 3.5 s, in part because a registration takes a commit of its own. In simulation, a round trip of 0.1, 2 and 4 s gives a first round
  of 51, 60 and 72 s, and a second round of 50, 51 and 60 s. The remedy is to register sensors, and make offers, before the first opening. It is not built.
- **A million sliced sensors take 102 to 111 CPU-seconds a round,** against a goal of 65. The profile is flat: the event loop and sockets have 22% of the samples, threads that store blobs and check batches
  17%, the planner 13%, and etcd takes another 9% of the CPU. We guessed that a commit's fixed cost dominates, but three times the commit interval gave 96 and 102, at the same delay. So the cost follows the 950,000 check-ins
  and 400,000 offers, and a quorum of a quarter leaves no farm to stand by. On set A, the first two rounds took 242 and 160 CPU-seconds with 0.4.0, and 246 and 149 now.
  A later profile of one partition of 85,000 sensors, with `perf` and py-spy, was as flat. The interpreter had 29% of the samples, NumPy 9%, and no other library over 6%. Outside the planner, the largest
  parts of the workers' samples were the fsyncs (9%), reading and writing TLS (7%), and the standby's replay (2%). [Checkpoints](checkpoints.md) were 1%. Nothing was changed for it.
- **One slow replica delays a round.** In the round of 37.0 s, set A's first replica kept its partitions' requests waiting for 14 to 22 s in all, and the others for at most 5.5 s.
  The 3,651 gateways then sent 4,554 batches. In the rounds of 60 and 51 s, B's first replica did so for 19 to 25 s. Just after them, the hypervisor
  withheld 75% of that machine's runnable time, and 11 to 29% of the others'. Nothing moves a partition away from a slow owner yet.
- **Incompressible rounds miss their goal in the first round and after a kill.** The first round's updates waited 7 s at the median, on set A. Two links need 42 s for 238 kB per gateway, but took 60 and 88 s,
  at 48 to 84% of their rate. The deferred reports and the handshakes for new backup streams fall into that time. The cause is not isolated, and no other design was tried.
