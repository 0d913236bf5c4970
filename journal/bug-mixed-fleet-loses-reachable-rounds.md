# A fleet that can deliver six updates loses every round with a quorum of four

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** all six sensors were told `quorum_unreachable`.
- **Cause:** the ranking gave every slot to sensors that could also train locally, and reachability was read from that ranking.
- **Fix:** reachability comes from [the schedule](reachable-quorum.md), and a farm follows it when the fastest jobs are too few.
- **What failed first:** a schedule of only the healthy sensors. If those that need the slots are last resorts, the others took the slots all the same.
- **Cost:** see [the schedule](reachable-quorum.md).
- **Test:** `tests/planner/test_reachability.py::test_sensors_that_can_train_leave_the_slots_to_those_that_cannot`, `tests/planner/test_reachability.py::test_quorum_that_fits_with_slack_is_published`
