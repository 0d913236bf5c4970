# After rollbacks, `explain` calls a live sensor silent

Status: fixed

- **Found by:** the independent test of budgets and commands.
- **Symptom:** two rollbacks made every sensor silent at the next opening.
- **Cause:** missed rounds were a difference of round ids, which rollbacks also take.
- **Fix:** `find_silent_sensors` counts the rounds that the partition has opened.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/coordinator/state/test_explanations.py::test_rollbacks_are_no_missed_rounds`
