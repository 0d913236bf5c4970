# A supervisor showed its status to a client that had just been revoked

Status: fixed

- **Found by:** one run of the table of roles and ports.
- **Symptom:** An operator and a read-only client were served after their revocation had returned, just after a removal had restarted etcd.
- **Cause:** Inferred by reading: the supervisor took one failed read of the metadata for an outage, during which it answers from its last list.
- **Fix:** It repeats the read for a second.
- **What failed first:** Nothing.
- **Cost:** Without a quorum, the status takes that second. A supervisor that cannot read for longer [asks its peers](bug-waiting-supervisor-shows-status-to-revoked-client.md).
- **Test:** `tests/supervisor/start_gate/test_status_access.py::test_one_failed_read_does_not_let_a_revoked_client_see_the_status`
