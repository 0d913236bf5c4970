# With `min_quorum`, a fleet whose energy falls loses rounds that release 0.3.0 published

Status: open

- **Found by:** the independent review of the fixes to the planner, with `simulate` on 176 random scenarios of 8 rounds. It has not been shown on real processes.
- **Symptom:** 233 sensors with a low harvest and 30% losses, a quorum of 93 and `min_quorum = 18` published 2, 3 and 4 rounds with three seeds, against 8, 5 and 8 in release 0.3.0. A second such fleet published 4 and 6, against 8 and 8.
  All 176 scenarios together published 1,099 rounds against 1,033, and 11 published fewer.
- **Cause:** unknown.
- **Fix:** none. Left to try: compare each round's quorum and forecast with those of release 0.3.0, starting with `repeatable_count` in `planner/next_quorum.py`.
- **What failed first:** removing `MIN_SUSTAINABLE_FRACTION` and counting a shortfall at its first occurrence regained at most one round.
- **Test:** `tests/planner/test_falling_energy.py::test_rounds_publish_at_a_lower_quorum_while_energy_falls`

A real fleet may show the same cause. In 1 of 4 runs of the control for [the mixed fleet](bug-mixed-fleet-loses-reachable-rounds.md), on a busy machine, two rounds published at a quorum of 2.
The next five, at a quorum of 4, assigned no job and answered `quorum_unreachable`, although 6 updates were possible. Our guess is that estimates from slow jobs are not corrected while no job runs. It has no test of its own yet.
