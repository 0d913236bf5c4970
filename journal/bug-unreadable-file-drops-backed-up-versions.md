# One backup run that may not read a file drops intact versions for good

Status: fixed

- **Found by:** the independent test of the fixes to restores.
- **Symptom:** after `model prune`, one run got `EACCES` for a pruned model in the backup, and exited with 0. With the mode corrected, a later run and a restore still lacked that version and all earlier ones.
- **Cause:** the [fix for a damaged file](bug-damaged-pruned-version-stops-backups.md) took every `OSError` for damage.
- **Fix:** only a missing file, a wrong digest and the errors in `DAMAGE_ERROR_NAMES` count. Any other error fails the run, which leaves the previous backup valid.
- **Cost:** backups fail until the permission is corrected.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_drops_no_intact_pruned_version`
