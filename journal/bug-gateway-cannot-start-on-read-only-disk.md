# A gateway does not start again once its disk is read-only

Status: fixed

- **Found by:** the independent test of the gateway.
- **Symptom:** Exit 1 with `farm.sqlite: [Errno 30] Read-only file system`, so the farm had no rounds and no forecast. `model predict` failed too.
- **Cause:** Each database was touched, and opened for writing. A start also ran two writes that change nothing.
- **Fix:** While that fails with `EROFS`, each transaction opens the file read-only and closes it again. A write then fails as on a full disk, and works again after a remount.
- **What failed first:** A read-only connection alone passed its unit test, but those two writes still failed on a real mount.
- **Cost:** A start that must create, migrate or repair a file still exits and names the file.
- **Test:** `tests/gateway/store/test_read_only.py::test_file_opens_on_a_read_only_disk_and_is_writable_afterwards`, `tests/gateway/store/test_read_only.py::test_gateway_starts_on_a_read_only_disk`
