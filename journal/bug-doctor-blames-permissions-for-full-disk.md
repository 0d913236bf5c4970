# `doctor` advises a change of permissions for a full disk

Status: fixed

- **Found by:** the independent test of the gateway.
- **Symptom:** `No space left on device` came with `fix: make data_directory writable by this user`.
- **Cause:** Every error of the test write had that advice.
- **Fix:** `ENOSPC` and `EDQUOT` get `free space`.
- **Cost:** None.
- **Test:** `tests/gateway/store/test_read_only.py::test_doctor_advises_freeing_space_on_a_full_disk`
