# A replica that can store no blob is reported as ready

Status: fixed

- **Found by:** the independent test of the core's fixes.
- **Symptom:** With `blobs/0` mounted read-only, a replica stored nothing of the next round. `status` showed it as ready, so an operator could stop a second replica and halt the rounds.
- **Cause:** The supervisor's probe wrote only an unnamed file in `data_directory`. A blob also needs `mkdir` and `rename` in its partition's directory.
- **Fix:** The probe also creates, renames and removes an empty directory there.
- **What failed first:** Nothing.
- **Cost:** Three unsynced calls per partition every 2 s. A fault that affects only one round's directory, or only the worker process, is not probed.
- **Test:** `tests/supervisor/test_disk_probe.py::test_failing_blob_directory_is_reported_until_it_recovers`
