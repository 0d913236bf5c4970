# A replica's expired certificate keeps its open connection to etcd

Status: fixed

- **Found by:** the test of every role on every port.
- **Symptom:** etcd answered on a connection from before the expiry.
- **Cause:** etcd checks the dates only at the handshake, and tells nobody which certificates its connections have.
- **Fix:** each supervisor restarts etcd when any replica's certificate expires, as it does for a removal. `certificate renew`, `replica add` and `certificate revoke` store those times in `control`.
  Until the first of them, all certificates are from `cluster init`, and expire with the supervisor's own.
- **What failed first:** rejected on paper: the certificates that the supervisor has seen, which misses a holder who connects only to etcd; and a proxy, which would carry all of Raft's traffic.
- **Cost:** at each such expiry, about once in two years for each replica, commits wait for a start of etcd and an election.
- **Test:** `tests/deployment/test_access_matrix.py::test_etcd_connection_ends_when_its_certificate_expires`
