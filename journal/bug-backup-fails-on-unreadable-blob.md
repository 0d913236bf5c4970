# One bad sector in a backup fails every later backup

Status: fixed

- **Found by:** an independent reading of the code; reproduced on a real pilot, with an injected EIO.
- **Symptom:** `cluster backup` ended with an input/output error, and the backup stayed unrestorable.
- **Cause:** only a missing file or a wrong digest counted as damage.
- **Fix:** a blob that cannot be read is copied again, and a directory that cannot be listed is first moved aside. `cluster restore` calls such a backup damaged.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_replaces_a_blob_on_a_bad_sector`
