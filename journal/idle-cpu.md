# The idle cluster's checks

Figures are CPU-seconds per period of 900 s, summed over three replicas, from `benchmarks/idle_cluster.py` on real processes. The rows of a table ran side by side on three cores of a 32-core machine.
The same cluster takes a third more on cores that do nothing else, so compare only within a table. [A quiet cluster](quiet-cluster.md) has the earlier steps, and etcd's own timers.

## Problem

Release 0.4.0 added checks to the supervisor, each with its own timer and requests, and doubled the idle cost. Each row removes one more cause from 687647fd (one run of 64 s):

| source | etcd | supervisors | workers | all | requests to etcd |
| --- | --- | --- | --- | --- | --- |
| 687647fd | 27.9 | 14.0 | 3.3 | 45.2 | 7,400 |
| without the comparison with every peer, every 2 s | 22.6 | 9.9 | 3.3 | 35.7 | 3,300 |
| without the probe of the own member, every 2 s | 19.6 | 8.1 | 3.3 | 30.9 | 1,900 |
| without the poll for alarms and the disk's probe | 18.6 | 4.7 | 3.2 | 26.6 | 1,200 |
| without heartbeats | 16.4 | 4.0 | 2.1 | 22.5 | 500 |
| release 0.3.0 | 17.3 | 2.7 | 2.4 | 22.4 | 700 |

A request costs about 2.5 ms, and a timer's wake-up 0.1 ms. Repair compares listings every two minutes, and nothing computes metrics until they are requested.

## Steps

| step (one run of 80 s) | etcd | supervisors | workers | all |
| --- | --- | --- | --- | --- |
| 687647fd | 26.3 | 13.1 | 3.1 | 42.4 |
| one read serves the probe and the comparison, which asks one peer, and only after a change; alarms are polled only if no write has succeeded; the disk's probe allocates its 2 MiB instead of writing them | 21.1 | 8.3 | 3.0 | 32.3 |
| between rounds, those checks run every 10 s unless one has left a doubt | 18.6 | 5.5 | 3.1 | 27.2 |
| the supervisor's timers end at the same instants | 18.5 | 3.9 | 3.2 | 25.6 |
| release 0.3.0 | 16.4 | 2.4 | 2.4 | 21.2 |

Of the second row, the allocation alone saves 1.0 ms per probe, or 1.3 s. With the third, the heartbeats change the keys between any two checks, so we removed the test for a change again.
The peers take turns, because a member can agree with a copy of itself. Any difference or failure leads to the full comparison, as before.

**Cost.** Between rounds, a stalled member, a full disk or a corrupt database shows up to 8 s later, and an alarm is cleared up to 20 s later. No failover waits for these checks, no answer relies on them, and a change of members runs at the old pace.

## Result

Three runs of 80 s on cores that did nothing else, with d3113ed1, which also has the monitor of slow replicas:

| source | all | etcd | supervisors | workers |
| --- | --- | --- | --- | --- |
| 687647fd | 61.0, 56.0, 61.0 | 40.1, 36.3, 40.2 | 16.9, 15.8, 16.7 | 4.0, 3.9, 4.0 |
| d3113ed1 | 38.2, 34.9, 38.0 | 29.2, 26.5, 29.0 | 5.0, 4.6, 5.0 | 4.0, 3.8, 4.0 |
| release 0.3.0 | 33.3, 29.6, 35.3 | 27.3, 23.6, 29.0 | 3.2, 3.0, 3.3 | 2.8, 2.9, 3.0 |

The goal was the cost of 0.3.0, and is missed by 8 to 18%. That release has neither the checks nor the second member that confirms each heartbeat.

| per machine (single runs of 64 s) | all | supervisor | workers | requests to etcd |
| --- | --- | --- | --- | --- |
| 687647fd, 5 replicas | 23.2 | 6.4 | 1.3 | 3,400 |
| d3113ed1, 3 replicas | 11.2 | 1.6 | 1.3 | 550 |
| 5 replicas | 14.1 | 1.7 | 1.4 | 650 |
| 12 machines in groups, with 5 partitions | 9.4 | 1.5 | 2.2 | 630 |

A supervisor now polls two peers at a time, in turn, so its work does not follow the number of machines. An etcd member's does follow the number of members. Thirty machines were not measured.

## Not done

| option | why not |
| --- | --- |
| `GOGC=400` for etcd | 27.0 against 26.6. |
| Rarer heartbeat requests | They cost 4 s, but bound the time for which a dead owner goes unnoticed between rounds. |
| Replacing the supervisor's read every 20 s by the probe | About 1 s (computed). The replicas without etcd need that read, and so does the report of a slow replica. |

etcd without clients takes 16 s, and only a longer election timeout lowers that, which would slow every failover.
