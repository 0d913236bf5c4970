# `resume` after a restore quarantines a farm that was released before the backup

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** a release with a bundle outside the cluster directory was undone. So was one whose command timed out.
- **Cause:** the workstation resent every recorded quarantine, however old.
- **Fix:** the record has the quarantine's [command count](command-ids.md), and only those above the backup's are resent.
- **What failed first:** comparing the file's time with the backup's would rest on two clocks.
- **Test:** `tests/deployment/test_repeated_restores.py::test_only_quarantines_from_after_the_backup_are_resent`
