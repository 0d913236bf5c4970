# A gateway that was stopped on a full disk does not start again

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Exit 1 with `farm.sqlite: disk I/O error`.
- **Cause:** WAL mode must create a `-shm` file, which a clean stop deletes.
- **Fix:** While that fails, each transaction opens the file in exclusive locking mode, which needs no such file, and closes it again.
- **What failed first:** A copy in memory was rejected, because a label key could then be used without being stored. A rollback journal would make reads wait for imports.
- **Cost:** A start that must write, to migrate or repair a file, still exits and names the file.
- **Test:** `tests/gateway/store/test_database.py::test_file_opens_while_no_file_can_grow_and_is_shared_afterwards`
