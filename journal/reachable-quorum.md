# One definition of a reachable quorum

The floor and `min_quorum` counted slots. The forecast read its ranking, which has one gateway and mostly one mode per sensor. Admission had the real queues. Where they disagreed, rounds were lost or energy was wasted.

`planner/selection/schedule.py` now runs admission itself on a copy of the queues, in three orders, and keeps each farm's best. A bound on the queues skips that for the farms in which only slots can bind.

| option | outcome |
| --- | --- |
| An upper bound from airtime and cores | Not built. A quorum between the bound and what admission fits would still cost energy in every round. |
| Follow the schedule in every round | Not built. It prefers slow local jobs to offloads. |
| With a late target, follow it in every farm whose queues bind, first come, first served | A saturated channel took 438 s (p99), against 408 s under `batch`. Taking the schedule's earliest jobs first: 432 s. |
| The same, but only in farms whose sensors have a choice of mode or gateway (chosen) | Faster than `batch` again. |

The tighter limit on a farm then lost a round of the liveness property test (seed 488). After a takeover, the owner assumed that gateways may hold updates until the previous round's close, and so noticed withheld ones too late. It now uses the holds in the ledger.

## Against an integer program

`tests/support/small_fleets.py` draws up to three farms with up to three gateways, both modes and uneven links. Each fleet runs four simulated rounds under both policies, with two quorums: 80% of the jobs that fit into three quarters of a round, and one more than an upper bound on all jobs.

| | fleets | with a lost round at the lower quorum | with jobs after the first round at the higher |
| --- | --- | --- | --- |
| before | 30 | 1 | 15 |
| after, with reports every 2 s instead of 0.25 s | 300 | 1, [only its first round](bug-first-round-fills-channel-with-slow-job.md) | 0 |

## The built-in scenarios

Simulated, seed 1 (`hulda` and `hulda_field`: the mean of seeds 1 and 2), before and after all of the planner's fixes together. They were not measured one by one.

| policy | scenario | published | delay p50, s | delay p99, s | J per update |
| --- | --- | --- | --- | --- | --- |
| `incremental` | `cellular` | 24 | 46.5 | 51 | 0.730 |
| `incremental` | `congested_farms` | 32 | 54.5 | 72 | 0.940 |
| `incremental` | `demo` | 4 | 35.4 to 37.5 | 40 to 41 | 1.529 to 1.510 |
| `incremental` | `frost_night` | 40 | 42.9 to 42.6 | 48 | 0.648 |
| `incremental` | `herding` | 96 | 45.1 | 45 | 0.206 |
| `incremental` | `hulda` | 96 | 47.4 | 48 | 0.725 |
| `incremental` | `hulda_field` | 96 | 46.7 | 47 | 0.740 |
| `incremental` | `large_drains` | 24 | 32.6 | 37 | 0.037 |
| `incremental` | `loss_jumps` | 96 | 46.6 | 97 | 0.807 |
| `incremental` | `mixed_batteries` | 288 | 52.6 | 54 | 0.872 |
| `incremental` | `outages` | 96 | 46.6 | 125 | 1.110 |
| `incremental` | `quorum_at_capacity` | 12 | 30.0 | 43 | 0.120 |
| `incremental` | `rain_front` | 20 | 69.5 to 69.0 | 149 | 1.623 to 1.607 |
| `incremental` | `slow_links` | 96 | 59.9 | 108 | 1.163 |
| `incremental` | `solar` | 274 to 275 | 47.9 | 274 to 294 | 0.841 to 0.839 |
| `incremental` | `solar_autumn` | 193 | 48.6 | 220 | 0.899 to 0.900 |
| `incremental` | `stale_energy` | 96 | 136.0 to 136.1 | 161 | 2.515 to 2.514 |
| `incremental` | `tiny` | 96 | 18.9 | 31 | 2.090 |
| `batch` | `cellular` | 24 | 74.1 | 76 | 0.913 to 0.926 |
| `batch` | `congested_farms` | 31 to 32 | 81.0 to 81.4 | 100 to 387 | 1.111 to 1.097 |
| `batch` | `demo` | 4 | 48.1 | 50 | 1.451 to 1.455 |
| `batch` | `frost_night` | 40 | 58.1 | 73 | 0.842 to 0.858 |
| `batch` | `herding` | 96 | 72.6 | 75 | 0.248 to 0.267 |
| `batch` | `hulda` | 96 | 74.4 | 75 | 0.891 to 0.905 |
| `batch` | `hulda_field` | 96 | 74.9 | 77 | 0.896 to 0.907 |
| `batch` | `large_drains` | 24 | 34.6 | 85 | 0.137 to 0.147 |
| `batch` | `loss_jumps` | 80 to 96 | 72.4 | 75 to 512 | 1.033 to 0.955 |
| `batch` | `outages` | 96 | 72.4 | 151 | 1.253 to 1.265 |
| `batch` | `quorum_at_capacity` | 12 | 32.6 | 44 | 0.437 to 0.440 |
| `batch` | `rain_front` | 20 | 81.0 to 80.9 | 267 to 261 | 1.689 to 1.687 |
| `batch` | `slow_links` | 96 | 85.3 to 85.2 | 132 | 1.413 to 1.425 |
| `batch` | `solar` | 265 to 264 | 72.1 | 271 to 298 | 0.978 to 0.988 |
| `batch` | `solar_autumn` | 186 | 72.1 | 243 to 251 | 1.020 to 1.030 |
| `batch` | `stale_energy` | 96 | 156.9 to 156.6 | 159 | 2.896 to 2.905 |
| `batch` | `tiny` | 95 to 96 | 38.4 to 38.5 | 42 to 69 | 1.116 to 1.128 |

Where the p99 of `batch` rose with its published rounds, it now publishes late a round that it had abandoned. Its energy rises by its polls.

Rounds are newly lost only in `solar`: round 216 under `incremental` (and 20 and 24 of seed 2), and round 18 under `batch`. Each is before dawn at `min_quorum`, next to rounds that were already lost, where the night's earlier quorums decide which round the last energy goes to. Under `incremental`, the two seeds gain four other rounds.

The simulation's CPU time rose by 8% in `hulda`, and by up to 65% in `solar_autumn`, under `incremental` on a busy machine. Under `batch` it doubled in `loss_jumps`.
