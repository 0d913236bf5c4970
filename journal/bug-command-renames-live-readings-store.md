# After a command replaces a damaged store of readings, the running gateway loses every uplink

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** 0 of 40 acknowledged uplinks were stored after a restart.
- **Cause:** Any process renamed the file, and the gateway kept writing to the renamed one.
- **Fix:** Renames, commits, opens and closes hold a lock on the directory. A commit fails if the path has another inode, and is repeated on the new file. Intact days are salvaged. See [the design](gateway-file-damage.md).
- **What failed first:** Letting only the gateway replace the file was rejected: a scheduled import would fail until the gateway met the damage itself. The first version locked only renames and commits, but SQLite also opens and deletes the journal by name.
- **Cost:** One `stat` per transaction, and a `flock` per commit.
- **Test:** `tests/gateway/store/test_bit_flips.py::test_rows_are_durable_after_a_command_has_replaced_the_file`, `tests/gateway/store/test_bit_flips.py::test_file_is_not_replaced_while_a_connection_opens_or_deletes_its_journal`
