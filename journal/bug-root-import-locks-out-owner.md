# After an import of observations as root, the directory's owner cannot import

Status: fixed

- **Found by:** the independent test of the label periods.
- **Symptom:** The owner could read the label key, but the next import failed with `Permission denied` for `<farm>.labels.json`.
- **Cause:** Each import replaces that file, with mode 0600 and its own user.
- **Fix:** Root gives it to the directory's owner, as it does `label-periods.json`. A label key that root has written still belongs to root.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_import_as_root_gives_the_shared_file_to_the_directory_owner`
