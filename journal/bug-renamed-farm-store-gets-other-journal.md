# A `farm.sqlite` that is moved away and back under a running gateway becomes empty

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes, the file was away for 3 s. The gateway then had no sensors, also after a restart.
- **Cause:** Since [it follows the name](bug-removed-farm-store-hides-imports.md), the gateway deletes the journal of a missing file and creates an empty database. The new journal's pages then replaced those of the returned file.
- **Fix:** Each commit to `farm.sqlite` is followed by a checkpoint that empties the journal.
- **What failed first:** Rejected: waiting for the file, since the forecast and the commands create it too.
- **Cost:** More `fsync` calls per commit. A checkpoint that meets another transaction is left to the next commit, and until then the file still depends on its journal.
- **Test:** `tests/gateway/store/test_farm_store.py::test_file_that_is_moved_away_and_back_beside_an_open_store_keeps_its_rows`
