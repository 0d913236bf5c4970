# A revocation that overlapped a restore failed, and asked for itself

Status: fixed

- **Found by:** fault schedule 44038, on three replicas, at commit 6e10ce5.
- **Symptom:** `revoke_certificate` overlapped `return_disk_from_before_restore`, and a call raised `RevocationsPendingError`, which ended the schedule. The checker then also missed round 9, since the schedule had not read its final outcomes.
  The schedule kept no traceback. A directed run on a real replica, with a restore right after the command's status request, gave the same error.
- **Cause:** `revoke_serials` asked for the status once. A cluster that was restored afterwards refused its next request, and the error said to run that same command. Nothing was lost.
- **Fix:** After that refusal, it reads the status again and completes the restore, as it does if it starts after the restore. The directed run and the schedule pass.
- **What failed first:** The first guess was a defect of the test, which does not repeat the command.
- **Cost:** None.
- **Test:** `tests/deployment/test_cluster_directory.py::test_revocation_completes_a_restore_that_follows_its_status_request`
