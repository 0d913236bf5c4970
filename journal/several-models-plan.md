# One plan for several models

## Problem

Up to 16 models share each sensor's budget and each gateway's capacity. Every one should publish in every period, with no further wake-up. A dense batch costs the same with one update as with
thirty, and one model's lack of labels must hold up no other. All figures are simulated unless stated.

## Options

| option | outcome |
| --- | --- |
| A planner per model, on its own arc of farms | Rejected on paper. It needs no new rule in a large fleet. But a fleet of three farms must split each, so queues, slots and terms would have to be divided and merged again. Its arrays grow with models times sensors, and a fixed division cannot move sensors to the model that is behind. |
| One plan for the sum of the quorums, and a model for each job afterwards | Chosen. An offload costs the sensor the same for every model, and one swap closes the round, so one target time is the right aim anyway. |
| The same, with every farm split among the models (`mixed`) | As fast, with 3.7 times the batches. Kept for farms that would supply over a twelfth of a quorum. |
| One model a round, in turn (`alternating`) | A quarter of the versions. |
| The same at a quarter of the period (`alternating_faster`) | All versions, with 3.4 times the sensors' messages and 5 times the gateways' requests. |

`benchmarks/several_models.py benchmarks/scenarios/hulda_four_models.toml`: 96 periods, one seed. One model has 2 MB and a quorum of 5,050, and three have 256 kB and 1,650. Counts are per period.

| variant | versions of each model | delay p50; p99, s | J per update | messages per sensor | requests per gateway | batches; MB |
| --- | --- | --- | --- | --- | --- | --- |
| `single`: the large model alone, with a quorum of 10,000 | 96 | 50.8; 51.6 | 0.74 | 2.08 | 8.6 | 298; 19.8 |
| `shared`, the product | 96 | 51.3; 52.1 | 0.75 | 2.08 | 8.7 | 325; 12.3 |
| `mixed` | 96 | 51.4; 52.2 | 0.76 | 2.08 | 11.5 | 1,193; 27.2 |
| `alternating` | 24 | 15.7; 34.1 | 0.83 | 1.72 | 11.0 | 287; 6.6 |
| `alternating_faster` | 96 | 16.2; 35.8 | 0.86 | 7.09 | 46.4 | 1,154; 26.6 |

Every model trained on every farm. A round that alternates is shorter because its quorum is smaller.

| other fleets | result |
| --- | --- |
| `platform_four_models` at full size, 3 rounds | Every model published. The delay was 20.9 s, at most 21.2. 8,089 gateways sent 8,331 batches, 315 MB. |
| a twentieth of it, 96 rounds | Every model published each time, and trained on every farm: 392 batches a round, against 1,018 `mixed`. |
| a tenth of Hulda with quorums of 1,000 and 3 × 165, which need 92% of the slots, 5 rounds | Every model published, after 186 s (median). One model with the sum takes 152 s. |
| Hulda's four on real replicas and the generator, rounds 1 to 4 | 54.1, 49.4, 50.1 and 50.7 s, with a clean audit. A gateway's period took 175 kB in the first round and 114 to 118 kB then: 0.33 GB in 30 days. The generator sends no validation results, and counts no acknowledgements or keepalives. Real gateways in that fleet [take 0.44 GB with headers](several-models-on-a-gateway.md#backhaul-with-four-models). |

With one model, 16 built-in scenarios (all but `herding` and `solar`) give the same figures as before, to three digits (24 rounds, one seed). `planning_cost.py` gave 10.6, 10.2 and 10.6 µs
per sensor and round, against 10.4, 10.0 and 9.3 before, on a busy machine and with other changes to the planner. With four models, the planner took 1.8 times the CPU of one model with their sum.

## What failed

Each figure is that of the one change.

- **Counting one model's surplus into the quorum moved the target for ever.** Slow local jobs of `default` raised the sum, the later target extended the hold of the large batches, and the other model's
  updates stayed in them: 153 s for a round that needed about 55. The pooled target now uses the plain sum, and each model's own curve postpones it. The same loop gave `batch` 300 jobs for quorums of 130.
- **A model with labels on a fifth of the plots ranked too late,** behind sensors that nobody needed: 91 s. Scaling its sensors' priority by the square of their scarcity gave 58 s. Starting 1.5 or 2.5 times
  sooner gave 87 and 95 s, because its slow links then filled the channels.
- **`default` took the slots that the others needed,** although it could train locally. The model with the highest priority published in 3 of 10 rounds. With the last offloads reserved, and a margin of 8% for
  errors of prediction, all three published in all 10. These two changes were not measured apart.
- **A large batch waited for a margin that no sensor could supply.** Four sensors with quorums of 2 and 2 took 186 s, and take 32 s. This applies to a single dense model too.
- **A trial on six farms waited for the standby gateways to join,** which took 181 s and brought in the whole fleet. Calls that were computed at the round's end never reached gateways that had nothing left
  to report. They now go out in every reply, and the round does not count on such farms while they stand by: 17 to 21 s, but the trial's first round is lost.
- **A farm's limit on the sum of the quorums** let one farm supply 11 of a model's 20 updates in a fault schedule. Each model now has its own.
- **A gateway's CPU time followed its newest model,** so the running jobs of a slower one looked overdue. With a model three times as slow, rounds took 144 s. Per-job times, in one change with summed
  batch sizes, gave 88 s, and a later limit for the slow jobs 83 s. The work alone would take about 65 s.
- **Each model's success rate started at 0.9 in every round.** At 95% of the capacity and no losses, a model was left out of some rounds. From the learned rate, 32 of 32 model rounds published, and 31 with 3% of the jobs lost.
- **A model whose every job failed used up the sensors before its updates were due:** 880 jobs for a quorum of 200, and 121 s. Its reported losses now bound its rate: 555 jobs and 73 s, once in eight rounds.
- **After an outage, the round closed on the first model** while the other sensors were still retrying. They now count as possible.
- **A model that was one update short cost 10 s.** On a twentieth of `platform`, margins of 3.5 instead of 2.5 deviations took the p99 publication from 28.7 to 24.1 s in 45 rounds, for 1.4% more jobs.

## Trials on one farm, and small quorums

Three limits were known, and testing them with two partitions showed two more. The fleet has four farms of 100 sensors, and only one, with 60 slots, runs the trials. Figures are the trials' versions in 9 rounds, one seed.

| change | three quorums of 15: at most 27 | three of 22: at most 18 | five of 25: at most 18 |
| --- | --- | --- | --- |
| before, with one partition | 27 | 17 | 15 |
| before, with two | 16 | 3 | 7 |
| a shorter hold also brings the next batch forward | 25 | 3 | 8 |
| the simulator counts only `default`'s slices towards an early batch, as a gateway does | 24 | 3 | 7 |
| the slots bound an added model's jobs while sensors are unknown, and a partition that has all of a trial's farms plans all of its jobs | 25 | 17 | 9 |

- **A stale hold.** A batch that left early, because of `default`'s slices, fixed the time of the next one at the hold of that moment. The planner then shortened the hold from 189 to 102 s, waited for updates that the gateway kept, and gave up all three models.
- **Every model counted as reachable** until the wake window had ended. By then the offers had split the slots evenly. The first version of the bound made every unallocated sensor draw the added model, because the draw divided by the possible jobs, which were finite only for that one.
- **Sets of three or more** are now tested from the counts of pairs: a model adds no more jobs to a set than to one member. The first guess was that this caused the table's losses, and it changed none of them: the count of all offloading models together already covered that case.
  It matters behind a model that has the whole fleet, where three trials of 25 got 15 versions instead of 12 with one partition.
- **Under `batch`,** 30% more jobs is one job for a quorum of 3. Each model now gets a margin of 2.5 deviations. With three quorums of 3 or of 10, 9 of 96 rounds had waited for the floor, most for 380 s, and now none did, for 8% more jobs. Quorums of 25 are unchanged: 2 of 48.
- **A small trial lost its first round** in a fleet with cohorts, because the owners call its farms only in a round that trains it. A gateway now joins the round after it starts a trial of at most `min_cohort_size` farms. A round that is announced before the trainer has loaded is still lost.

`hulda_four_models` (12 periods) and a twentieth of `platform_four_models` (24) gave the same figures before and after the first four.

## Open

- Priority is applied within a round only.
- A gateway sends further batches for the jobs that end after a third of the deadline. Holding large batches for up to two thirds was simulated (eight rounds each) and rejected, because it costs delay:

  | fleet | batches per gateway | median delay, s |
  | --- | --- | --- |
  | four models at 95% of two gateways' slots, deadline 150 s | 20.2 → 4.1 | 85 → 88 |
  | one model, jobs of 20 s on ten gateways | 3.0 → 1.1 | 226 → 229 |
  | the same, with a gateway lost at 220 s | 3.0 → 2.0 | 227 → 290 |
