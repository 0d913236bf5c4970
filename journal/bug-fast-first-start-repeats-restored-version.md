# A clock that was fast at the first start makes restores repeat a version

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** two restores both published version 1000, although 1001 had been fetched in between.
- **Cause:** round 0 keeps the wrong time, so the cluster's age counted as 0.
- **Fix:** the number exceeds a [high-water mark](restore-numbers.md), which needs no clock.
- **Test:** `tests/coordinator/log/test_restoration.py::test_versions_rise_whichever_backups_are_restored_in_turn`
