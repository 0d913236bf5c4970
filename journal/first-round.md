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
- **The copies wake within the window.** The first commit's 298 check-ins, after 0.3 s, had implied a window of 170 s and a round of 77 s.
- **Gateways hold a large first round's updates** for 85% of the forecast instead of 64%. In simulation, that cuts a sliced fleet's batches from 21 to 13 per gateway. It costs nothing with a round trip of 0.1 s, about 1 s with 1 or 2 s, and 7 s with 4 s.
  With 92%, there are 10 batches, but a round trip of 2 s costs 6 s: each later target extends the hold.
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
The rest of the delay is the commits of 1,500 dense batches on that one core. Another seed, with the later changes to [dense batches](late-dense-rounds.md) too, gave 54.6 and 49.8 s.

At full size on separate machines, with both sets of changes, `dense_million` took 56.2 s in its first round (goal: 55) and 52.7 s in its second. Ten million sliced sensors took 71.6 s (goal: 70). Each is one run.

### The built-in scenarios

`scenario_measures.py` with seeds 701 to 703, against release 0.4.0 (201b5ab). In all 18 scenarios, the median delay and the energy per update rose by under 1%, and coverage fell by at most 3.3%.
Most first rounds of 40,000 sensors end 3 s sooner. The 99th percentile of the delay rose by over 3% in four:

| scenario | change | with further seeds |
| --- | --- | --- |
| `demo`, `large_drains`, `quorum_at_capacity` | 3.2 to 4.6%, from one seed each | 0.1, -0.2 and -9.8% on 30 seeds |
| `solar` | 7.8% | 15% on four seeds, where the source before these changes had 12% |

`solar`'s percentile is its third slowest round, at the edge of the night's energy, and moves by minutes with any change of the first round. Over the seven seeds, its mean delay rose by 0.8%, and as many rounds published.

## Rejected

- **Planning with the measured latency,** which is the lateness of the polls that the plan named. Simulated delays, as the mean of two seeds:

  | use of the latency | dense, round trip of 2 s | of 4 s | sliced, 2 s | 4 s |
  | --- | --- | --- | --- | --- |
  | none | 57.9 | 80.3 | 57.4 | 73.4 |
  | added to each job | 59.2 | 84.4 | 67.9 | 95.4 |
  | earlier polls | 57.1 | 77.7 | 56.9 | 73.4 |
  | losses count as reported that much later | 56.6 | 72.9 | 56.9 | 72.9 |
  | 1% more jobs per second of it | 63.4 | 75.2 | 55.4 | 66.9 |

  Only a lasting latency of 4 s gains much, and a real first round has over 1 s only in its first seconds.
- **Registering sensors before the opening.** A gateway learns a sensor's profile, energy and links only at its first check-in, so there would be nothing to make an offer from.
- **One copy with the weight of several.** It would make the forecast cheaper, but the ranking finishes all of them at the first one's time.
