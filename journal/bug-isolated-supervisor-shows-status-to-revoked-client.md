# A replica that reaches no majority shows its own state to a client whose revocation it has missed

Status: no fix possible

- **Found by:** reading the code.
- **Symptom:** `GET /v1/gate` returns the replica's state, what it waits for, its release, clock and log position, and its member list. It has no round, version, farm or sensor, and changes nothing. A removed replica can also read it, which is how it learns of its removal.
- **Cause:** the supervisor has the same inputs in two histories. In one, it is cut off, and the others have revoked the certificate. In the other, the others are down, and the certificate is valid.
  `status` must answer in the second: it tells the operator what each replica waits for, and so how to end the outage. A refusal or a wait would therefore break that promise in every outage.
  Nor can a revocation wait for every supervisor, because any connected majority must continue.
- **Fix:** none. The case is [limited](bug-waiting-supervisor-shows-status-to-revoked-client.md) to a supervisor that has been unable to read from a quorum since the revocation.
- **What failed first:** rejected on paper: requiring the authority's signature, which read-only clients, the dashboard and operators away from the workstation lack. Also omitting the member list, by which a client finds the other replicas in an outage.
- **Test:** `tests/deployment/test_access_matrix.py::test_supervisor_without_etcd_refuses_a_revoked_client`, its case `nothing`
