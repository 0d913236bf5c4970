# The CPU time of a round

## Snapshots

A snapshot is a pass over all sensors of a partition, and took 0.1 to 0.25 s for 170,000.

- **Lower bounds instead of schedules.** In a dense round, two thirds of it scheduled the farms whose jobs may not all fit, only to learn that the quorum is reachable.
  A large partition now counts those farms' offloads at their mean airtime, as long as such bounds exceed the quorum by 15%. In simulation, the planner's CPU time for a later round of 170,000 dense sensors fell from 3.25 and 2.96 s to 2.23 and 1.85 s.
- **Fewer snapshots.** 8 of a sliced round's 18 followed a handful of reports, mostly just before a burst.
- **Sorting integers** instead of `argsort`, which was half of the ranking.
