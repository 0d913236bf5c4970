# One silent round lowers the next quorum

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** the quorums before, in and after a silent round were 2, 2 and 1.
- **Cause:** the forecast learns the unreported harvest from a round's reports. A silent round has none, while the jobs of the round before are still charged.
- **Fix:** a sensor of a silent farm counts with the energy of its last report.
- **What failed first:** doing so for every silent sensor also counted those that had run empty: 170 updates were forecast where 130 were possible.
- **Test:** `tests/planner/test_next_quorum.py::test_silent_round_does_not_lower_the_quorum_of_sensors_that_live_on_their_harvest`
