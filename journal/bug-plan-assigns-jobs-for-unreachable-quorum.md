# `plan` assigns jobs for a quorum that it calls unreachable

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** 18 offloads for a quorum of 30.
- **Cause:** reachability ignored the cores and the channel.
- **Fix:** it comes from [the schedule](reachable-quorum.md). `plan` also prints `not_needed` where a cluster would ask for a poll.
- **Cost:** see [the schedule](reachable-quorum.md).
- **Test:** `tests/planner/test_reachability.py::test_plan_assigns_nothing_if_the_cores_cannot_finish_the_quorum`
