# A quarantine made between the workstation's upgrade and the replicas' is lost in a restore

Status: fixed

- **Found by:** the independent test of the fixes to restores. No release had it.
- **Symptom:** the restored cluster quarantined no farm, and no command said so.
- **Cause:** replicas of 0.3.0 report no [command count](command-ids.md). The record had 0, which is not above the backup's 0.
- **Fix:** a record without a count is treated as the first command, like one that 0.3.0 wrote. It is resent for every backup of 0.3.0.
- **Test:** `tests/deployment/test_earlier_replicas.py::test_quarantine_without_a_command_count_is_resent`
