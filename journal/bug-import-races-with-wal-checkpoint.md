# An import and the gateway can corrupt a database by committing at the same time

Status: fixed

- **Found by:** a review of the code and the documents.
- **Symptom:** The corruption itself was not reproduced. SQLite before 3.51.3 has the race (`library-assumptions.md`). The test shows the exclusion.
- **Cause:** A commit that restarts the journal can overlap another process's checkpoint.
- **Fix:** A commit and its checkpoint hold a `flock` on the directory, with a timeout of 30 s. `cache_spill` is off, so nothing else writes the journal.
- **What failed first:** A lock around whole transactions was rejected, because reads would wait for imports. A lock file could not be created on a full disk.
- **Cost:** An import keeps its changed pages in memory until it commits.
- **Test:** `tests/gateway/store/test_database.py::test_commit_waits_for_that_of_another_process_but_a_read_does_not`
