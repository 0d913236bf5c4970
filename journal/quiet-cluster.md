# A quiet cluster

Figures are from real processes. Unless stated, they are single runs on a 32-core machine whose load average was 50 to 100, so shares mean more than absolute times.
`docs/performance.md` has the alternating runs.

## Problem

Between rounds, release 0.2.0 used 0.85 cores at a million sensors, and 0.17 at 40,000: 144 of that fleet's 166 CPU-seconds per period. Each partition swapped its head
twice a second, each standby read etcd as often, and each gateway sent a long poll every 25 s and a probe every minute.

## Options

| question | chosen | rejected, and why (none was built) |
| --- | --- | --- |
| liveness | one record per process, which lists the partitions that make progress | An etcd lease is extended by every election, and a dead etcd leader is our slowest failover. A bare record would hide a partition that its process has given up. |
| liveness between rounds | a heartbeat only in answer to a request | Slow heartbeats need a second, long timeout, so a client or a `resume` would wait it out. Switching timeouts by the clock lets a skewed clock depose a healthy owner. |
| a stuck partition | its process omits it from the record | A standby sees only the requests that it forwards, and would take over whenever it alone cannot reach the owner. |
| what a swap returns | the keys changed since the last read or swap | The keys changed since the last watch event: older etcd releases can lose an event, and a fetch would then miss a version for good. |
| round notices | a `WatchRound` that the replica renews | Long polls of 15 minutes still cost a request per change. |
| NAT mappings | TCP keepalives | A message every 25 s costs about 0.3 ms per gateway, or 0.09 cores at a million sensors (computed). |
| the cluster clock | the lower of two estimates of a value's age | With reads up to 9.5 s apart, the wall clock alone would let a skew of 10 s through, instead of 1.5 s. |

## Steps at 40,000 sensors

`wake_storm.py`; cores between rounds. The changes within a row were measured together, and the last period includes offers.

| step | etcd | supervisors | workers | all | CPU of a period, s |
| --- | --- | --- | --- | --- | --- |
| release 0.2.0 | 0.097 | 0.026 | 0.048 | 0.17 | 166 |
| watches, liveness records, subscriptions | 0.073 | 0.023 | 0.021 | 0.116 | 125 |
| supervisors watch; listings every 120 s, not 5; the scrub reads 1.5 blobs a second, not 10 | 0.060 | 0.007 | 0.010 | 0.077 | 76 |

The goal was a quarter, 41 s. **Three etcd members without any client exceed that**: 0.051 cores are 46 s per period (0.028 cores on a 2-core machine).

| etcd's heartbeat; election timeout, ms | cores of three idle members |
| --- | --- |
| 100; 700 (kept) | 0.051 |
| 140; 700 | 0.046 |
| 200; 1,000 | 0.039 |
| 1,000; 5,000 | 0.025 |

Even elections of 5 to 10 s would miss the goal, and they would delay every failover.

## What an idle member does

`strace` and `perf` showed 300 context switches a second in each member, and 61% of its time in the kernel. Each timer or message wakes Go's monitor thread, which then polls every 20 µs.
The sources of releases 3.4 to 3.7 all have these timers:

| timer | file | configurable |
| --- | --- | --- |
| Raft's tick and heartbeat | `embed/config.go` | up to a fifth of the election timeout |
| synchronizing watchers, every 100 ms | `mvcc/watchable_store.go` | no |
| probing each peer every 4 s; in 3.4.23 we saw a new TLS handshake each time | `rafthttp/probing_status.go`, `transport/timeout_transport.go` | no |

CPU-seconds per period of three members of 3.4.23 without clients, on a 2-core machine. The cells of a column ran side by side; differences under 2 s are noise.
The elections are 45 kills of the leader each, on a busy 32-core machine. `benchmarks/alternatives/etcd_timers.py` measures both for one setting.

| timer slack | heartbeat; election timeout, ms | run 1 | run 2 | run 3 | election, s: mean; p90; slowest |
| --- | --- | --- | --- | --- | --- |
| 50 µs, Linux's default | 100; 700 | 36.9 | | 30.8 | 0.87; 1.13; 1.66 |
| 1 ms | 100; 700 | 26.1 | 24.9 | 19.1 | |
| 1 ms | 140; 700 | 24.0 | 24.0 | | |
| 1 ms | 1,000; 5,000 | | 15.2 | | |
| 5 ms | 100; 700 | | | 18.4 | 0.88; 1.09; 2.74 |
| 5 ms (chosen) | 140; 700 | | | | 0.86; 1.12; 1.63 |
| 10 ms | 100; 700 | | | 17.3 | |
| 10 ms | 140; 700 | | | 16.1 | |
| 10 ms (elections: 5 ms) | 200; 1,000 | | | 12.8 | 1.11; 1.49; 1.65 |
| 25 ms | 100; 700 | | | 15.9 | |

Release 3.5.30 fell from 40.3 to 25.9 s with 1 ms. The median write took 4.6 ms without the slack and 4.7 ms with 5 ms. The monitor frees the processor of a thread that is in `fsync` after two polls,
so a larger slack would stall a member on a slow disk. The longer election timeout would save 3 s a period, but add 0.25 s to every failover that includes etcd's leader.
`SCHED_BATCH`, compaction every 60 s, a backend batch of 10 s and no token provider each gained nothing measurable. Two threads instead of one cost 2.6 s.

Our own processes also spent their idle time on waking. Idle CPU-seconds per period at 40,000 sensors:

| step | etcd | supervisors | event loops | other threads |
| --- | --- | --- | --- | --- |
| release 0.2.0 | 80.0 | 22.6 | 34.1 | 11.5 |
| d00ad2d | 53.5 | 8.4 | 8.1 | 4.2 |
| a slack of 1 ms | 40.7 | 8.1 | 8.3 | 4.6 |
| 5 ms; no polls for changes of members or for expiries; rarer probes of etcd's leader; the scrub works in bursts | 33.2 | 5.0 | 2.6 | 2.7 |

At 70f3ccc, a period takes 40.4 to 40.9 s, against 133 to 134 s for release 0.2.0: 0.31, where the goal is 0.25. etcd has 26.2 s of it, the workers 10.1 s and the supervisors 4.7 s.
The missing 7 s would take an election timeout of several seconds, or a store without etcd's fixed timers.

## The cost of a commit and of a request

A transaction costs the three members 5.3 ms on a 2-core machine, at 25 a second. The liveness record adds nothing measurable, six watches add 0.8 ms, and
returning all 18 keys adds 1.4 ms. We had expected the returned keys to dominate. Only fewer transactions would gain much.

py-spy gave 22 to 44% of the event loop's samples to native code, which we took for sockets and TLS. On a loaded machine it also counts the time that a thread
waits for a core. `perf` gives 13% to the kernel and 8% to uvloop and OpenSSL.

`benchmarks/alternatives/coalesced_reads` reads the sockets in bursts, which once saved a fifth (`batching.md`). CPU-seconds of a round at 85,000 sensors, with both designs
running at once, for two seeds:

| round | requests | as built | coalesced |
| --- | --- | --- | --- |
| first, without offers | 41,000 | 24.8, 23.0 | 21.8, 21.4 |
| third | 8,000 | 15.1, 15.4 | 15.9, 14.6 |

With offers it gains nothing, and it blocks the event loop, so it is not used.

## A third replica

A gateway probed one backup, and tried no other until that stream's 14 s timeout. It now tries the next after 2 s. `relay_stall.py` on 2 cores gives stalls of
3.7, 3.8 and 3.8 s, against 15.5, 8.7 and 8.7 s for release 0.2.0. The price is one handshake per gateway if an owner stays silent for 3.5 s without a takeover.

## What long holds broke

Polls had hidden these faults by repeating. No fault schedule found them, since they cost only time; consecutive faults in `wake_storm.py` did.

| symptom | cause | change |
| --- | --- | --- |
| After a second failover, the round's end reached the gateways 8 s late, in four runs. | We blamed the 8 s between heartbeat requests. A trace of the client showed that its backoff counted from the subscription's first interruption, a minute earlier. | The backoff restarts after an attempt of over 5 s. |
| At a million sensors, a leader that froze as it published left over 1% of the gateways without the version for 72 s. | By reading: the election failed the survivors' reads, so gateways moved to their backup, the frozen replica. Their fetches were held, so nothing was overdue. | Reads wait through an election. A new primary is probed after 1 s, and a newer version ends a hold. |
| Every announcement cost two probes per gateway. | The owner gathers reports for 2 s, and a reply was overdue after 1 s. | The client allows for that time. |

Round delays afterwards, in seconds, at 40,000 sensors and 97bae87. Each row is one run of consecutive faults of the leader, without a healthy takeover.
The freeze at a million sensors was not repeated here.

| partitions | fault at 15 s | fault within 2 s of the quorum |
| --- | --- | --- |
| 1 | | kill 48.1, 48.3; freeze 52.2, 50.9 |
| 3, on 1 Gbit/s links | kill and return 45.9; cut 46.9 | freeze 48.5; cut 48.3 |

In the slowest round, requests waited up to 3.9 s instead of 2.3 s, and the version took 1.75 s to send. We did not isolate why.
