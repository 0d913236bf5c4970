# A supervisor without a working metadata store shows its status to a revoked client

Status: fixed

- **Found by:** reading the code.
- **Symptom:** a replica that waited at the start gate, or could not run etcd, answered a certificate that its healthy peers refused. So did a pilot that waited for `cluster vouch`.
- **Cause:** it learned revocations only from its own store.
- **Fix:** it also reads its bundle's high-water mark and its peers' etcd members before it answers a client. [One that reaches no quorum](bug-isolated-supervisor-shows-status-to-revoked-client.md) still answers.
- **Cost:** such a replica's status takes up to 0.5 s longer while a peer is silent.
- **Test:** `tests/deployment/test_access_matrix.py::test_supervisor_without_etcd_refuses_a_revoked_client`
