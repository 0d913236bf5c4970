# Two processes that create a gateway's database at once can make it unusable

Status: fixed

- **Found by:** a stress test of four processes that replace the store of readings.
- **Symptom:** Every open failed with `index series_copy already exists`. With the code of 0.3.0, the test fails with `duplicate column name`.
- **Cause:** The slower process repeated the first migration, which has `IF NOT EXISTS`, and set the version back to 1.
- **Fix:** The version is read again inside the migration's transaction.
- **What failed first:** We first blamed a journal that was opened, and then one that was deleted, across a rename. Locking both did not end the error.
- **Cost:** None known.
- **Test:** `tests/gateway/store/test_database.py::test_slower_process_does_not_lower_the_format_version`
