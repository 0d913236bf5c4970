# The CPU time of a round

## Problem

A million sliced sensors took 102 to 111 CPU-seconds a round, against a goal of 65. **The goal is missed.** After these changes, the third round took 103 on other separate machines, which were 1.5 to 2 times slower.
Comparisons on one machine, below, show a gain of 0 to 15%.

## Method

One partition of 170,000 sensors, on three replicas of one core: `wake_storm.py --sensors 170000 --partitions 1 --cores 1 --batch-interval 1 --commit-interval 0.5`. A `SIGPROF` handler charged each thread's CPU clock to its stack.
The 32-core machine had a load average of 40 to 80, and the same round took 16 to 26 CPU-seconds. So only the shares within a profile are reliable.

## Changes

CPU-seconds by stack, with one seed. Each row's time belongs to one change. The unchanged rows were 0 to 17% lower in the second profile, which is the machine's variation.

| part | change | first round | third round |
| --- | --- | --- | --- |
| snapshots | fewer, and sorted as integers | 2.11 to 1.78 | 2.74 to 1.52 |
| sensor ids | an owner keeps each farm's dict, instead of decoding it up to four times a request | 4.02 to 0.04 | 0.62 to 0.09 |
| profiles | only the check-ins with one are decoded for the registration | 1.76 to 0.99 | 0.69 to 0.19 |
| sorting by farm | it is repeated after 2% new sensors, not after each | | 0.29 to 0.05 |
| the replies' rows | one table per commit | 1.36 to 0.46 | 0.47 to 0.35 |
| the rest of the plan, and the ledger | | 1.16 to 1.08 | 1.99 to 2.00 |
| reading requests; writing replies | | 15.7 to 14.2 | 4.55 to 4.21 |
| the rest of a commit, and the standby | | 7.76 to 7.06 | 2.81 to 2.69 |
| event loops, blobs, etcd's clients | | 9.47 to 7.88 | 4.89 to 4.77 |
| supervisors | | 2.66 to 2.34 | 2.85 to 2.64 |

- **Snapshots.** One is a pass over all sensors, and took 0.1 to 0.25 s. A round had 19 or 20, many after a handful of reports just before a burst, and one while the version went out. It now has 13 to 15.
- **Lower bounds instead of schedules.** In a dense round, two thirds of a snapshot scheduled the farms whose jobs may not all fit, only to learn that the quorum is reachable.
  A large partition now counts those farms' offloads at their mean airtime, as long as such bounds exceed the quorum by 15%. In simulation, that alone cut the planner's time for two later rounds of 170,000 dense sensors from 3.25 and 2.96 s to 2.23 and 1.85 s.

## Results

CPU-seconds of all replicas, with bb3ee2ba first. The later source also has other changes than these.

| runs | first round | second | third |
| --- | --- | --- | --- |
| 170,000 sliced sensors, alternating; the last pair was profiled | 34.7, 40.7, 44.6 to 34.4, 36.4, 34.8 | 21.6, 27.1, 26.5 to 22.7, 19.7, 20.4 | 26.2, 16.1, 23.6 to 22.5, 19.3, 19.8 |
| 110,000, with both sources at once on the same cores | 35.2, 26.9, 31.5 to 33.0, 23.2, 27.3 | 39.9, 16.3, 22.4 to 30.8, 15.8, 21.4 | 15.6, 19.7, 21.8 to 15.4, 19.7, 21.6 |
| 150,000 dense sensors on one shared core, one pair | 38.3 to 30.5 | 27.6 to 21.6 | |

The second row's third rounds show no gain. About half of their time is etcd, the supervisors and threads. Their event loops took 1 to 7% less, where the profile predicts 12%; we did not isolate the difference.
In its first seed, the generators lagged by seconds in the second round.

## What stands in the way

`perf` gives a later round's workers 38% in the interpreter, 24% in NumPy, 13% in the kernel, 9% in libc and 6% in Zstandard. No function of ours has over 3% of its own.
`partition_cost.py` runs the owner's and one standby's logic without I/O in 6.1 s, or 37 s for a million sensors. The profile's reading, writing and event loops add 9 s, or over 40 s, and etcd and the supervisors about 12 s.
So 65 s needs fewer requests and commits, or a compiled request path, and no change to the planner would suffice.

| design | result |
| --- | --- |
| three times the commit interval | 58 commits instead of 123. The later rounds took 18.0 and 18.4 CPU-seconds instead of 20.2 and 19.6, and 0.1 and 1.0 s longer. Heartbeats replace most of the saved swaps |
| entropy coding alone for a sliced step | 53 µs instead of 54 |
| deferring the check-ins that cannot get a job until after the round | not built: it moves the time, and saves none |

## Why dense rounds had become 6% more expensive

In the side-by-side runs of 687647fd and bb3ee2ba, the supervisors took 0.7 to 0.9 CPU-seconds more in each of four rounds, of a mean difference of 1.3. They probe for [slow replicas](slow-replicas.md) during a round.
That cost does not grow with the fleet. The workers' difference changed sign between the runs.
