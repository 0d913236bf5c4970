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
