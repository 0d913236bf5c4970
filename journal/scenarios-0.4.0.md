# What the fixes for 0.4.0 cost in the built-in scenarios

Simulated with `benchmarks/scenario_measures.py`: release 0.3.0 against the fixes to budgets and planning together, up to [the undelivered jobs](bug-undelivered-jobs-stall-small-fleet.md). The simulator's gateways do not report those.
`incremental` has seeds 701 and 702 (the sum of the rounds, and the mean of the rest), and `batch` seed 701. A single figure did not change. No run broke a budget or a capacity. Nothing was tuned.

| policy | scenario | published | delay p50, s | delay p99, s | J per update |
| --- | --- | --- | --- | --- | --- |
| `incremental` | `cellular` | 48 | 52.3 | 56 | 0.720 |
| `incremental` | `congested_farms` | 64 | 59.3 | 188 | 0.845 |
| `incremental` | `demo` | 8 | 36.9 to 38.6 | 39 to 43 | 1.402 |
| `incremental` | `frost_night` | 80 | 43.2 to 43.1 | 52 | 0.662 |
| `incremental` | `herding` | 192 | 46.0 | 46 | 0.206 |
| `incremental` | `hulda` | 192 | 47.7 | 48 | 0.727 |
| `incremental` | `hulda_field` | 192 | 46.9 | 47 | 0.740 |
| `incremental` | `large_drains` | 48 | 31.8 | 37 | 0.036 |
| `incremental` | `loss_jumps` | 192 | 47.0 | 102 | 0.800 |
| `incremental` | `mixed_batteries` | 576 | 53.0 to 57.9 | 54 to 60 | 0.857 to 0.949 |
| `incremental` | `outages` | 192 | 47.1 | 124 | 1.022 |
| `incremental` | `quorum_at_capacity` | 24 | 30.3 | 34 | 0.096 |
| `incremental` | `rain_front` | 40 | 69.9 | 159 to 158 | 1.629 to 1.630 |
| `incremental` | `slow_links` | 192 | 59.6 | 105 | 1.094 |
| `incremental` | `solar` | 546 to 548 | 48.3 | 279 to 276 | 0.830 to 0.829 |
| `incremental` | `solar_autumn` | 388 | 48.9 | 207 to 210 | 0.879 to 0.880 |
| `incremental` | `stale_energy` | 192 | 136.6 to 136.7 | 157 | 2.515 to 2.513 |
| `incremental` | `tiny` | 192 | 18.7 | 29 | 2.183 |
| `batch` | `cellular` | 24 | 84.3 | 86 | 0.967 to 0.981 |
| `batch` | `congested_farms` | 31 to 32 | 94.9 to 96.0 | 287 to 422 | 1.078 to 1.059 |
| `batch` | `demo` | 4 | 46.5 to 49.4 | 49 to 54 | 1.349 to 1.395 |
| `batch` | `frost_night` | 40 | 61.2 | 86 to 87 | 0.932 to 0.948 |
| `batch` | `herding` | 96 | 73.8 | 76 | 0.249 to 0.267 |
| `batch` | `hulda` | 96 | 75.4 | 76 | 0.892 to 0.906 |
| `batch` | `hulda_field` | 96 | 75.9 | 77 | 0.896 to 0.908 |
| `batch` | `large_drains` | 24 | 48.4 | 115 | 0.158 to 0.161 |
| `batch` | `loss_jumps` | 80 to 96 | 76.3 | 78 to 514 | 1.099 to 1.027 |
| `batch` | `mixed_batteries` | 288 | 84.3 to 90.6 | 85 to 93 | 1.159 to 1.276 |
| `batch` | `outages` | 96 | 76.3 | 155 | 1.195 to 1.213 |
| `batch` | `quorum_at_capacity` | 12 | 33.2 | 73 | 0.420 to 0.423 |
| `batch` | `rain_front` | 20 | 89.1 to 88.5 | 292 to 294 | 1.815 to 1.809 |
| `batch` | `slow_links` | 96 | 90.2 to 90.1 | 135 to 134 | 1.393 to 1.405 |
| `batch` | `solar` | 265 to 264 | 76.3 | 269 to 261 | 1.020 to 1.031 |
| `batch` | `solar_autumn` | 185 | 76.3 | 253 to 260 | 1.060 to 1.071 |
| `batch` | `stale_energy` | 96 | 163.3 | 165 to 166 | 2.852 to 2.861 |
| `batch` | `tiny` | 96 | 38.3 | 42 | 1.198 to 1.204 |

The fixes were measured in groups, not one by one. [Those of the ledger](job-terms.md#cost) alone showed the change in `mixed_batteries`.
[Those of the schedule and the farms' limit](reachable-quorum.md#the-built-in-scenarios) alone showed the delay of `demo` under `incremental`, and the energy and late rounds of `batch`, whose sensors now poll to replace lost jobs.

## Newly lost rounds

Twenty rounds are gained and two lost, both in `solar`, before dawn and at the `min_quorum` of 500.

| run | round | why |
| --- | --- | --- |
| `batch`, seed 701 | 18 | Since [a lowered quorum no longer swings](bug-healthy-fleet-lowers-quorum.md), rounds 12 to 14 had quorums of 948, 768 and 632, instead of 500, 942 and 500. Those 406 further updates left 515 sensors that afforded a job in round 18, instead of 635, and it got 452 updates. Both releases lose rounds 19 to 24. |
| `incremental`, seed 702 | 119 | Rounds 117 and 120 publish instead. From 117 to 120, only 340 to 605 sensors afford a job, so a round that publishes takes the energy of its neighbors. Which one does is chance: a rerun on another machine and a later commit published 119 again, and lost the other two. |

## Under load

The independent record checker ran twice with two schedules of gateway, backhaul and replica faults, on about 250 scripted sensors and real processes. None of the four runs broke a budget rule.
The first two shared their cores with these simulations. Their audits timed out, and 12 rounds without a fault were abandoned beside idle sensors. In the five that we examined, backhaul replies took up to 1.4 to 2.5 s of a 12 s deadline, where the promise allows 0.5 s.
The other two, shorter and with new seeds, ran without the simulations. They passed, and published all 59 rounds.
