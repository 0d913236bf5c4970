# The first round of a large fleet

## Problem

The first round of `dense_million` took [63 to 75 s](overload-at-full-size.md#the-first-round-of-dense_million), and later rounds 52 to 54 s. The simulator gave 53 s, because all of its gateways report at the same instants.
We logged every forecast and commit of real processes: 150,000 sensors on two partitions, with all replicas on one core, which is the load per core of the full size.

| elapsed, s | the commit | its forecast of the round, s | cause |
| --- | --- | --- | --- |
| 0.1 | 2 reports | 241 | the copies that stand for unknown sensors were all on those two farms |
| 0.5 | 543 reports | 52 | |
| 2.0 | 6 reports | 400 | the other partition's curve was still that of its first two reports |
| 3.5 | 543 reports | 46 | 97,000 copies for 60,000 missing sensors, since the peer's count was old |

Large and small commits then alternated. Each took longer than a snapshot's lifetime, so the commit of 6 reports computed a new forecast too, and the other 543 waited 1.5 s for it.

## Changes

- **Copies follow the declarations.** Each gateway declares its farm's sensor count. The copies are spread over the farms by what each still lacks, and drawn from the farm's own check-ins or, while those are few, from all.
  A declaration only bounds their number, because enrolled sensors may not be installed. A farm that stays silent for 10 s gets none.
- **A partition with fewer than 64 check-ins publishes no curve.** For 10 s, its peers assume their own curve, scaled by the declared supply.
- **A snapshot of a large partition serves longer** while few reports arrive, and registration is cheaper ([planner-cpu.md](planner-cpu.md)).

## Results

Simulated: 60,000 sensors on three partitions, with reports every second, for two seeds. Only the copies' change can act here.

| backhaul round trip, s | `dense_million`, before | after | `hulda_field`, before | after |
| --- | --- | --- | --- | --- |
| 0.1 | 50.8, 49.8 | 49.1, 48.9 | 48.1, 48.0 | 48.1, 48.0 |
| 1 | 55.7, 53.4 | 52.9, 51.9 | 54.9, 53.8 | 52.9, 50.8 |
| 2 | 65.9, 62.7 | 59.7, 56.4 | 60.9, 60.8 | 56.9, 55.8 |
| 4 | 83.7, 78.8 | **91.0, 81.5** | 73.9, 71.8 | 66.9, 65.8 |

With 4 s, dense gateways send two batches each, before and after: a late top-up then misses the batch that was held for it.

In the real run above, all changes together took the first round from 58.5 to 54.8 s (one run each). The last forecast fell from 52.8 to 47.8 s, and the jobs' mean airtime from 0.95 to 0.90 s.
The rest of the delay is the commits of 1,500 dense batches on that one core.

## Rejected

- **Registering sensors before the opening.** A gateway learns a sensor's profile, energy and links only at its first check-in, so there would be nothing to make an offer from.
- **One copy with the weight of several.** It would make the forecast cheaper, but the ranking finishes all of them at the first one's time.
