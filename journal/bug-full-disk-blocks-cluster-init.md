# After a full disk, `cluster init` cannot be repeated

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** On a tmpfs of 8, 40 or 100 KiB, it failed. With more space, it then answered that the directory is not empty.
- **Cause:** It left the files that it had written.
- **Fix:** After an error or an interrupt, it deletes them. The directory was empty before.
- **What failed first:** Nothing.
- **Cost:** None. After a kill or a power cut, the operator still deletes the directory.
- **Test:** `tests/deployment/test_cluster_directory.py::test_init_can_be_repeated_after_a_full_disk`
