# `min_quorum` does not apply after a round that closes just before the next opening

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** On real processes with `deadline_s` and `period_s` of 5, five sensors lost all six rounds at a quorum of 8, despite `min_quorum = 1`. With a period of 11 s they lost only the first.
- **Cause:** An owner writes its forecast a second after the round's end. The leader announced before that, and without a forecast it keeps the quorum. That round was abandoned late too.
- **Fix:** With `min_quorum`, the announcement waits for the forecast of every partition with sensors, until 3 s after the close.
- **What failed first:** Nothing.
- **Cost:** Such a round is announced up to 3 s later.
- **Test:** `tests/coordinator/state/test_rounds.py::test_announcement_after_a_late_close_awaits_the_forecast_that_can_lower_the_quorum`
