# On a full disk, `gateway revoke` succeeds without updating the high-water marks

Status: fixed

- **Found by:** a sweep of the operator's commands over the number of free pages of a tmpfs.
- **Symptom:** it exited with 0, and the cluster refused the certificate. The marks of the authority and of the replicas' bundles, from which a restore starts, lacked the serial number.
- **Cause:** as [for a quarantine](bug-full-disk-hides-unrecorded-quarantine.md), the handler for a damaged mark also covered the write.
- **Fix:** once the cluster has the revocation, the command repeats the write, and fails if that fails.
- **What failed first:** nothing.
- **Cost:** none. A full disk still does not delay the revocation.
- **Test:** `tests/deployment/test_cluster_directory.py::test_revocation_on_a_full_disk_reaches_the_cluster_and_then_fails`
