# A replica's expired certificate keeps its open connection to etcd

Status: open

- **Found by:** the test of every role on every port.
- **Symptom:** etcd answers on a connection from before the expiry. A new connection is refused, and a removal ends the old one.
- **Cause:** etcd checks the dates only at the handshake, and tells nobody which certificates its connections have.
- **Fix:** None yet. Left to try: a supervisor that restarts etcd at the expiry of each replica certificate that it has seen. That misses a holder who connects only to etcd, which takes a proxy in front of etcd.
- **Test:** `tests/deployment/test_access_matrix.py::test_etcd_connection_ends_when_its_certificate_expires`
