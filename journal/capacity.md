# Capacity: where a period's CPU time and a replica's memory go

All figures are from real processes with `wake_storm.py`, three replicas and links of 1 Gbit/s. Those before "Results" are single runs on a 32-core machine whose other cores
were busy, where the same work varied by up to 70% in CPU time. "Half scale" is 500,000 sensors on one core per replica.

## Method

- The benchmark divides a period into the time before the opening, the round, the 25 s after it, and an idle sample that stands for the rest. The kernel's counters separate etcd, the supervisor,
  the workers' event loops and their other threads. With `--profile-dir`, py-spy's samples divide the event loops' time further.
- py-spy counts a loop that waits for a core as running. It gave `sockets_and_tls` 23 to 29% of the loops' time, whereas `perf` gave the kernel, OpenSSL and uvloop 16% together. Read that cause as an upper bound.
- At 97 samples a second, each sampler took a third of a core from the generator, and release 0.2.0 needed 95 s for a round that took 51 s in a run without them. Timed runs use no profiler.
- The generator runs the gateway's `RoundCore` under `hulda_field`'s conditions. A million sensors take it about 270 CPU-seconds a round (420 in the first) and 12 GB.
  Its delays count against the cluster; `generator_lag_s` shows them.
- Release 0.2.0 cannot answer the core's reports. To measure it, check out e5677ab and run `git checkout ddaa943 -- benchmarks/load benchmarks/wake_storm.py`. That generator has the same fleet and conditions.

## Roofline

With offers, a gateway needs at most 18 messages a period, and the built-in trainer's rounded blocks take 3% of their float32 size. `roofline.py` then gives 0.5 CPU-seconds for Hulda, 7.5 for a million sensors
(25 before) and 22 for three million, with one partition per 85,000 sensors. It counts only the kernel and native libraries: no interpreter, planner or etcd.

## Causes

CPU-seconds of all replicas, from the announcement until the version is held, with the profiler:

| cause | e5677ab, a million (a 95 s round) | dd26b46, a million | b5485eb, half scale, 3 partitions |
| --- | --- | --- | --- |
| sockets and TLS | 103 | 38 | 9.5 |
| requests: framing, decoding, replies | 73 | 13 | 4.7 |
| segments: check-ins to columns and back | 63 | 13 | 5.0 |
| etcd | 46 | 22 | 7.8 |
| planning | 27 | 28 | 11.1 |
| the standby's replay | 23 | 6 | 1.5 |
| blob threads, blob requests and HTTP | 40 | 15 | 3.9 |
| update batches | 13 | 6 | 1.7 |
| the rest | 29 | 10 | 4.5 |
| requests | 705,000 | 109,000 | 30,000 |

Offers removed most of the requests. What remains is flat: no function has over 3% of its own. By library, the workers spend 40% in the interpreter and 29% in NumPy, a third of which gathers rows by index.

## Changes

| change, alone | effect |
| --- | --- |
| 170,000 sensors per partition instead of 85,000 (chosen) | Half scale, side by side, rounds 1 to 3: 83, 51 and 50 CPU-seconds against 84, 75 and 56; quorum to publication 0.19 to 0.28 s against 0.27 to 0.53 s. A few late check-ins a second keep every partition committing. |
| `aiofastnet` instead of uvloop's TLS | 251 µs per request against 236, with 2,000 connections. It reserves 553 kB per connection. Dropped. |
| The same test with a 10 ms sleep in each iteration of the loop | 143 µs: most of a sparse request's cost is the wake-up. With offers the reports come in bursts, which share wake-ups anyway. |
| A quorum of every sensor counts as reachable before the opening | The dense round had no offers, because the default attendance is 99%. Simulated: 2.6 to 0.6 s. |

`publishing.md` has the changes after the quorum.

## Per-row objects

"Flat" was the wrong reading. A sampler that weights each stack by its thread's CPU time gave 45 s for the event loops of a third round at half scale (8bec0c9, a busy machine; etcd took 8.5 s more).
Most of it falls in three bursts of reports. From second 9 to 19, all loops together took 0.9 s, so small commits matter little.

| cause | CPU-seconds |
| --- | --- |
| planning | 8.6 |
| the objects of reports: decoding 1.3, resolving 0.7, converting 3.0, freeing 1.2, garbage collection 1.1 | 7.3 |
| sockets and TLS | 6.1 |
| applying segments, on the owner and the standby | 3.9 |
| building and encoding replies | 2.8 |
| update batches | 2.6 |
| sending the version: compression 1.1, a task per fetch 0.7 | 2.4 |

| change | effect |
| --- | --- |
| A queue of 340,000 items, segments of 40,000, a commit a second, and bursts of two commits | One run each, rounds 2 and 3: p99 wait 2.6 s against 4.1 and 3.6. CPU 63 and 69 s against 82 and 59, which is within the noise. Kept at 200,000 and 20,000 items, with the old commit interval. |
| Reports wait as bytes and are packed one at a time; each reply is built as it is sent (b6e30db) | Not measured alone. `partition-cost.md` has it together with other changes. |
| One task for all held fetches; batches pass reports near the quorum; bulk reports wait while the version goes out (b6e30db) | Not measured alone. |
| Cheaper Zstandard settings for a gateway's 48 kB of a step | Level 1: 107 µs and 13.0 kB. Level -5: 87 µs and 20.4 kB. A small hash table: 100 µs and 12.9 kB. Huffman coding alone: 140 µs. Dropped. |
| Reports as columns on the wire | Not built: the row form must stay for gateways of release 0.2.0. |

A dense batch takes 0.96 ms to validate, of which 0.25 ms is decompression, and 0.68 ms to sum. That is 0.5 s of one event loop for 300 gateways. Nothing was changed there.

## Three million sensors

One run at 22b0f9d, with 18 partitions and the generator on 26 cores. Every version was verified, and no healthy owner lost a partition.

| round | delay, s | published at, s | sending the version, s | CPU-seconds | use of the running replicas' cores | slowest wait, s | update batches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first | 102 | 96.5 | 5.7 | 584 | 95% | 36.7 | 524,000 |
| second | 56.9 | 53.2 | 3.8 | 299 | 79% | 12.5 | 90,000 |
| third, leader killed at 15 s | 66.4 | 56.7 | 9.7 | 270 | 82% | 18.7 | 53,000 |

With the kill, the quorum was reached at 53.5 s, and the remaining 12.9 s are the miss. Sending takes 2.6 times as long on four cores as on six. Why it is not 1.5 times is not isolated.

## Memory

At half scale, a worker starts at 80 MB. Its 2,500 connections add 185 MB, and the two partitions that it owns or follows add 385 MB in the first round. The planner's and the checkpoint's
temporary arrays then leave up to 200 MB free inside the heap. A million sensors need two such workers, etcd and the supervisor.

Over four failovers, a replica grew from 1.7 to 1.9, 2.4, 2.7 and 3.1 GB. uvloop allocates 256 KiB for each TLS connection and touches little of it. But the buffers of closed connections are
reused for arrays, and freed arrays for new connections, until all 1.9 GB of buffers are resident.

| option | largest replica |
| --- | --- |
| no huge pages for NumPy; an mmap threshold of 256 KiB (170,000 sensors, after one kill) | 594 and 581 MB against 610 |
| asyncio's own TLS protocol with 4 KiB buffers, a private class (half scale: first round; after two failovers) | 0.80; 1.13 GB |
| `malloc_trim` while connections open (chosen; the same runs) | 0.82; 1.17 GB, against 0.90 GB in the first round without it |

Reaching 1.3 GB would need the warm standby or the gateways' second stream to go. Both shorten a failover, which counts for more.

## Results

`docs/performance.md` has the runs, with a million sensors at 4e0b204.

| goal | result | remark |
| --- | --- | --- |
| 1.5 s from the quorum | 1.18 to 1.40 s | |
| a round in 48 s | 47.9 to 48.1 s | |
| 65 CPU-seconds a round | 81 to 88 | No measurable gain over the 80 to 92 below, while e5677ab stayed at 154 to 162. We expected one from `partition-cost.md`. These runs have no profile, so the cause is not isolated. One guess is that reports spread over time share fewer wake-ups and commits. Seed 83 sent three times as many update batches as the others. |
| three million in 55 s with a kill | 66.4 s | See above. |
| dense round at 0.4 of Flower's | 0.49 to 0.50 | It takes 1.8 to 2.1 s on a busy machine, against 1.3 to 1.6 s before. The two versions did not run alternately, so a regression is possible. The last acknowledgement follows the last batch by 1.2 to 1.4 s. |

### Before the changes under "Per-row objects"

These runs had a million sensors at 7d6bed0, Hulda and two million at b672e83, and the dense round at 0fd31fc, where e5677ab alternately took 1.73, 1.27 and 1.75 s.

| goal | result | cause of a miss |
| --- | --- | --- |
| 0.15 idle cores | 0.06 | |
| survivors at 40%; 51 s with a kill in the storm | 35 to 39%; 50.1 to 50.9 s | |
| 1.5 s from the quorum; 2.5 s with a replica down | 1.46 to 1.56 s; 2.1 to 2.4 s | The publication takes 0.3 s, and sending the version 1.2. |
| 65 CPU-seconds a round | 80 to 92 | The flat remainder above, of which planning is the largest part. The event loops take 65 to 75 s, and etcd 10 to 11. |
| a round in 48 s | 49.2 to 49.6 s | The quorum itself is reached at 47.8 to 48.1 s. |
| 51 s with a fault at the quorum | 56.3 to 57.3 s | Measured only in the second round, which takes 54.4 s without a fault. The fault adds 2 to 3 s. In simulation it takes 50.8 s against 47.3 s for later rounds, and 49.5 s if the attendance is known in advance. The rest is not isolated. |
| three million sensors in 55 s with a kill | two million in 58.8 s; three million not run | Two million were published at 52.3 s, and sending the version took 6.5 s. They used 197 CPU-seconds, so three million would exceed the 220 that four cores have in 55 s. |
| 1.3 GB per replica | 1.9 to 2.1 GB, and 0.26 GB more than e5677ab without a fault | See "Memory". It was still growing by 0.2 GB a round in the third round, the last of each healthy run. With 170,000 sensors it grew by another 7% until round 6, and by 0.6% more until round 9. |
| Hulda's period at a quarter | 0.49 to 0.51 | Three idle etcd members take 0.048 cores, or 43 s of a period. A quarter is 33 s. |
| dense round at 0.4 of Flower's | 0.37, 0.39, 0.49 | All batches are sent within 0.3 s. One event loop then needs about 1 s to receive, validate, replicate and sum them. |

The release's generator injected its faults at 99% of the quorum and did not record when, so its rounds with those faults (51.2 to 52.3 s) are not comparable.

At 82864f0, on a busy machine, a cut in the storm gave 52.8 s, and a replica that returned in mid-round 52.6 s with a slowest wait of 16 s. A freeze just after the publication left over 1% of the gateways without
the version for 72 s, which led to 4f64902. That exact timing, and a freeze in the storm, were not measured again at a million sensors.

The first dense runs on the gateway's core took 2.2 to 3.1 s. Their rounds followed each other before the gateways' last reports were due, and most had no offers. The benchmark now waits for those reports.
With `aiofastnet`, four dense rounds took 1.52 to 1.54 s against 1.18 to 2.09 s, on a busy machine.

## Separate machines

The question is whether the gains survive real latency, separate disks and a returning replica. It was to be asked only once one machine met the goals, so no such run was made.
`separate_machines.py` can drive it (`takeover-time.md`).
