# A restore under a fast clock makes the next restore lower the version

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** version 8258 was followed by 1100.
- **Cause:** the number came from the wall clock, and nothing outside the data directory recorded it.
- **Fix:** the number exceeds a [high-water mark](restore-numbers.md) in the replica's bundle and in the cluster directory.
- **Cost:** a new file in each replica's bundle, written every 1,000 rounds and at each revocation.
- **Test:** `tests/deployment/test_repeated_restores.py::test_versions_rise_after_a_restore_under_a_fast_clock`
