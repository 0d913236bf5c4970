# A model misses its quorum while another takes the slots and sensors that it needs

Status: fixed

- **Found by:** measuring four models near the gateways' capacity, simulating trials on one farm with two partitions, and a fault schedule in which an added model was abandoned at 14 of 20 updates without a fault.
- **Symptom:** On real processes, quorums of 66 and 3 × 16 shared 120 slots. In one round of four, all 120 jobs succeeded, but `default` had 71 updates and one model 15.
  In the simulator, three trials with quorums of 25 on one farm of 60 slots got 11 versions in six rounds with one partition, and 5 with two.
  The fault schedules' fleet, without faults and with added quorums of 20, 20 and 10, lost about a quarter of the added models' rounds. `default` ended those with 115 to 140 updates for a quorum of 100, beside up to 100 idle sensors that only it could use.
- **Cause:** The allocation to models was only a forecast, and a job cannot be undone. Three things spent what it had set aside:
  1. The first plan had no counts of the other partitions, so it took every model for reachable, and for half supplied by them.
  2. Spare offers, and jobs at polls, got a model without regard to the others' counts.
  3. `default` took the best sensors first, also as local jobs, although other farms could supply it. When an added model then lost more jobs than its margin, none of its sensors was left.
- **Fix:**
  1. Each head has its partition's slots by set of models, at most eight numbers, which bound a partition that has yet to count.
  2. While later jobs may not supply a model, a plan's jobs and offers go first to its quorum, and then to its margin (`selection/job_models.py`).
  3. While a model's possible jobs are below 1.5 times its need, a model that can do without them gets none of them (`selection/reservations.py`).

  | after | trials' versions, two partitions, of 12 | added models abandoned on real processes, about 25 rounds a run |
  | --- | --- | --- |
  | none | 5 | 15 of 67, three of them with the priority of `default` |
  | 1 | 10 | |
  | 1 and 2, counted by free slots | 12, with up to 4 slots for `default` | 11 of 42 |
  | all three, first version | 12, with none for `default` | 1 of 86 |
  | all three, as built | the same | 7 of 80, all of a lower priority |

  Each cell is one run, and the scripted gateways change their capacities at random, so the runs differ by more than the last two rows do.
  Twelve simulated fleets like the schedules', short of energy, abandon 23 of 240 model rounds instead of 38, and take 55 s instead of 58. Nineteen of the 23 are in three fleets whose added quorums need about all of their sensors.
  `hulda_four_models` (8 periods) and a twentieth of `platform_four_models` (6) give the same figures to every digit. With one model, none of this code runs.
- **What failed first:**
  - Counting only free slots missed farms whose slots had no sensor with enough energy.
  - The first version took an unknown supply for an infinite one. In a first round at 95% of the slots, the added models then got their margins before `default` had its quorum: 49 of 56.
  - The partitions' shares of the missing updates added up to 0.58, because each saw older counts of the other. Shares of the jobs so far and the possible ones together add up to 1.
  - Needs that were all rounded up exceeded a partition's slots, so the last model got one too few.
  - Strict priority let `default`, which had other sensors, take the lower priorities' offers: 16 of 53 abandoned. Priority now decides only between models that need the same sensors.
  - A ratio of 2.2 instead of 1.5, and an exact count by farm of what a reservation takes from the other model, each gave 21 of 240 in the simulator. The count gave 10 of 56 on real processes. Neither was kept.
- **Limit:** A model is still abandoned if it loses more jobs than its sensors can replace. And a lower priority gets nothing while the forecast has too few sensors for it and the others' margins.
  In the one remaining case that was traced, such a model had no offer in the first plan, and its slots were spent when more sensors turned out to have energy. To keep them would risk the higher priority's quorum.
- **Test:** `tests/planner/test_models.py::test_two_of_three_trials_publish_on_a_farm_that_can_supply_only_two`, and the two after it
