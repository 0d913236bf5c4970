# An expired certificate keeps working on an open connection

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** 65 s after its expiry, an operator changed settings at a worker and added a replica at a supervisor.
- **Cause:** Dates were checked at the handshake. The workers' sweep knew a connection only from its first request, and the supervisor had no sweep.
- **Fix:** `TlsTransport` ends each connection at its peer's expiry, by a timer and before every read. The supervisor now uses it too. Only the stream that carries a renewal opts out. An operator's request is checked again before its commit.
- **What failed first:** Rejected on paper: a check in each of the three request paths and a second sweep. The transport is below all of them.
- **Cost:** One timer per connection, and one reading of the clock per socket read.
- **Test:** `tests/runtime/test_tls_server.py::test_connection_ends_when_the_peer_certificate_expires`, `tests/supervisor/test_member_changes.py::test_pending_change_of_an_invalid_certificate_has_no_effect`
