# `plan` says that too few sensors can train for a quorum that the fleet can reach

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** 10 jobs for a quorum of 15, where 20 are possible.
- **Cause:** sensors that could train locally took all slots.
- **Fix:** if the fastest jobs do not fill the quota and [the schedule](reachable-quorum.md) has more, `batch` and `plan` follow it.
- **Cost:** see [the schedule](reachable-quorum.md).
- **Test:** `tests/planner/test_reachability.py::test_plan_reaches_a_quorum_that_needs_both_modes`
