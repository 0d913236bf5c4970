# A failed revocation is listed as done, while the certificate works

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** After `certificate revoke` on a stopped cluster, `is_revoked` was true, `doctor` passed, and the certificate changed settings.
- **Cause:** The authority recorded what was asked, with no state for what the cluster had confirmed.
- **Fix:** `authority/pending` holds a serial number until the cluster has confirmed it. The list and `doctor` show that, and each command that goes through `call_cluster` resends it after its own work.
- **What failed first:** Rejected on paper: resending before the command, which doubles its timeout on a stopped cluster; and recording confirmations, which would list every revocation of earlier releases as pending.
- **Cost:** `certificate list` has another column. A revocation that failed under an earlier release still looks confirmed, until one `certificate revoke`.
- **Test:** `tests/deployment/test_renewal.py::test_failed_revocation_is_pending_until_the_next_command`
