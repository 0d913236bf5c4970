# With `min_quorum`, a fleet whose energy falls loses rounds that release 0.3.0 published

Status: fixed

- **Found by:** the independent review of the fixes to the planner, with `simulate` on 176 random scenarios of 8 rounds. It has not been shown on real processes.
- **Symptom:** 233 sensors with a low harvest and 30% losses, a quorum of 93 and `min_quorum = 18` published 2, 3 and 4 rounds with three seeds, against 8, 5 and 8 in release 0.3.0.
- **Cause:** the losses, not the energy. Two rules assumed that 90% of the jobs succeed:
  - A farm's limit, which [now rises only as far as needed](bug-small-quorum-lifts-farm-limit.md), rose too little and too late. One round ended with 32 of 33 updates, beside 23 sensors that were `not_needed`.
  - An abandoned round reset the measured success rates, so the next quorum was too high as well. Release 0.3.0 did the same, but its steeper fall to `min_quorum` hid that.
- **Fix:** the limit's margin uses the measured rate for a farm without which the round cannot publish. For the others it does so only late in the round, and without the worst farm, so that no farm raises its limit by losing jobs.
  An abandoned round's rates are kept unless half of its jobs failed, as in an outage.
- **What failed first:** removing `MIN_SUSTAINABLE_FRACTION` and counting a shortfall at its first occurrence regained at most one round. `repeatable_count` was a wrong guess. The late margin alone published 5 of the test's 8 rounds.
  A real fleet that stayed at `quorum_unreachable` had [another cause](bug-undelivered-jobs-stall-small-fleet.md).
- **Cost:** the test's fleet, simulated with seeds 1 to 6, publishes 7, 7, 8, 6, 7 and 7 rounds, against 4, 5, 4, 3, 8 and 3 in release 0.3.0. See also [the built-in scenarios](scenarios-0.4.0.md).
- **Test:** `tests/planner/test_falling_energy.py::test_rounds_publish_at_a_lower_quorum_while_energy_falls`
