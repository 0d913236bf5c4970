# A quorum that the channel cannot carry costs energy in every round

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** two jobs in every round for a quorum of four, also with `min_quorum`.
- **Cause:** the floor and the next quorum counted slots, and ignored the channel and the cores.
- **Fix:** both count [the schedule](reachable-quorum.md).
- **What failed first:** a fleet still got jobs, because the predicted budget of a sensor that had yet to wake could exceed its storage. The prediction is now capped.
- **Cost:** see [the schedule](reachable-quorum.md).
- **Test:** `tests/planner/test_reachability.py::test_quorum_that_the_channel_cannot_carry_gets_no_jobs`, `tests/planner/test_reachability.py::test_min_quorum_lowers_the_quorum_to_what_the_channel_carries`, `tests/planner/test_reachability.py::test_quorum_above_the_optimum_gets_no_jobs_once_the_fleet_is_known`
