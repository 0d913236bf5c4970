# A replica's memory

All figures are from real processes. Those before "Results" are single runs on a busy 32-core machine, where memory repeats well and CPU time does not.
"Half scale" is `wake_storm.py --sensors 500000 --cores 1`. Its one worker equals each of the two that a million sensors need.

## Problem

A replica of a million sensors took 1.9 GB, against 1.66 GB in release 0.2.0 and a goal of 1.3 GB. The figure sums the processes' peaks. etcd and the supervisor take 0.15 GB, which leaves 575 MB for each worker.

## Where it went

A thread in each worker recorded `mallinfo2`, the sizes of the reachable objects, and the event loop's stack whenever the resident size reached a new peak. At 8bec0c9 and half scale, in MB:

| part of a worker | fourth round |
| --- | --- |
| the interpreter and imports, of which 35 are shared libraries | 90 |
| 2,500 connections (the remainder; 185 before the first round) | 190 |
| two ledgers of 170,000 sensors: the owner's and the standby's | 190 |
| two registries, the planner's estimates, and sums | 75 |
| other Python objects, and partly empty arenas of their allocator (estimated) | 100 |
| free in the heap after planning | 90 |
| free in the heap after checkpoints | 110 |
| peak | 870 |

We had suspected blob caches, retained batches and the threads' arenas. The caches and batches hold under 25 MB together, and the threads already share one arena.

## Connections

uvloop gives each TLS connection a read buffer of 256 KiB and two memory BIOs, which keep the size of their largest message. `capacity.md` has two earlier attempts, which shrank only the first.
`runtime/tls_server.py` lets OpenSSL use the socket instead. The server side of 500 loopback connections, on a 2-core machine:

| transport | kB after the handshake | kB after exchanges of 40 and 60 kB | µs per exchange of 1.5 kB | µs per large exchange |
| --- | --- | --- | --- | --- |
| uvloop's TLS | 46 | 182 | 44, 45 | 200, 206 |
| OpenSSL on the socket (chosen) | 34 | 34 | 49, 45 | 179, 160 |
| the same, and clients omit the root from their chain | 29 | 29 | 44 | 166 |

The last row gains 12 MB per worker, and was not built. The first version shut the socket down after its `close_notify`. A uvloop client that had paused reading then lost the end of the reply, so the server now waits for the client to close.

## Changes

The largest worker at half scale after the second round's checkpoint, in MB. Each row includes those above it.

| change | peak |
| --- | --- |
| 8bec0c9 (this run alone includes one walk over the objects) | 865 |
| OpenSSL on the socket | 747 |
| checkpoints compressed by column | 711 |
| `malloc_trim` before a checkpoint, an mmap threshold of 8 MiB, and no huge pages (measured together) | 694 |

A checkpoint is 23 MB. Its owner holds about three copies while the two other partitions' arrive, and none fits the holes that planning has left. Without the trimming, the peak rose by another 35 MB in the third round;
with it, the largest worker's did not. It costs about 50,000 page faults per worker and round.

A lower threshold alone gained too little. The owner of one partition of 170,000 sensors, over four rounds, side by side:

| mmap threshold | peak, MB | page faults | CPU-seconds |
| --- | --- | --- | --- |
| 32 MiB | 554 | 168,000 | 85 |
| 4.5 MB, no huge pages | 545 | 175,000 | 80 |
| 1 MB, no huge pages | 504 | 825,000 | 91 |

## A false alarm of the load test

One run reported that its first version differed from the acknowledged updates by 0.00101. It had not kept its data, and the same seed then passed.
The check assumed that rounding keeps each block's largest magnitude. In float32, that value is just below the top level in 8% of the blocks, and a draw of 0 rounds it down: a correct version failed for 1 of 2,000 round ids.
Round 1 has such a draw in column 17 of block 448. In the repeated run, column 17 was the positive peak of 3.5% of the blocks, and one level of those was 0.0007 to 0.0012. So we attribute the failure to the check, without proof.
It now accepts one block that is exactly one level low, and names the blocks that differ.

## A reference cycle

At 70f3ccc, a replica of 40,000 sensors grew to 0.55 GB in three rounds. With 170,000 sensors, the heap in use rose to 460 MB and then fell to 183 MB at once.
Each planner snapshot and its forecast referred to each other, so only a garbage collection freed them. fc0d48f breaks the cycle, and a test counts the snapshots with the collector off.

## Results

`docs/performance.md` has the runs. At half scale, the largest worker peaks at 657 MB and its replica at 0.82 GB, against 871 MB and 1.09 GB at 8bec0c9 (fourth rounds; the later run was overloaded).
Two such workers give about 1.5 GB for a million sensors. That is an extrapolation, and misses the goal by 80 MB per worker.
Each worker still has two ledgers of 95 MB, and about 115 MB free in its heap after planning. Narrower columns were not built. An mmap threshold of 1 MB saved 50 MB, for 7% more CPU time.

Overload with 500,000 sensors on one shared core, on seeds 91 to 93. The first two seeds ran side by side, one release after the other; on the third, the releases ran side by side.

| measure | release 0.2.0 | 70f3ccc, with the cycle |
| --- | --- | --- |
| first round, s | 105, 110, 124 | 99.9, 97.3, 81.0 |
| second round, s | 135, 213, 141 | 56.1, 57.7, 53.7 |
| takeovers from healthy owners | 0, 2, 1 | 0, 0, 0 |
| largest replica, GB | 0.93, 0.97, 0.97 | 1.11, 1.15, 1.12 |

One run without the cycle took 81.9, 57.3, 53.9 and 55.8 s, with 0.71, 0.81, 0.81 and 0.82 GB.
