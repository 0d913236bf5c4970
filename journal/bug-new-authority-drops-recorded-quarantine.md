# A restore into another authority drops the quarantines since the backup

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** after the guide's steps, the cluster resumed with no quarantine.
- **Cause:** the record stayed in the former cluster directory.
- **Fix:** `high-water.json`, which the guide copies, has the quarantines too.
- **Test:** `tests/deployment/test_repeated_restores.py::test_high_water_mark_takes_the_quarantines_to_a_new_authority`
