# Supervisors and etcd accept a certificate after its revocation has returned

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** Revoked clients read the gate's status. A removed replica still wrote to etcd 10 s later.
- **Cause:** A supervisor read the revocations up to 1 s late, and no command waited for it. etcd checks a certificate only at the handshake.
- **Fix:** A serving supervisor reads the metadata before it answers a client. When a removal revokes a certificate, each supervisor writes etcd's list and restarts etcd, which has no other way to close a connection. `replica remove` returns once each reachable replica has done so.
- **What failed first:** Rejected on paper: a proxy in the supervisor, which would carry all of Raft's traffic; and closing etcd's sockets with `pidfd_getfd`, which needs the permission to trace it.
- **Cost:** A removal restarts every etcd member at about the same time, so commits wait for one start and one election. A client's status request costs one read.
- **Test:** `tests/supervisor/test_untrusted_members.py::test_supervisors_refuse_a_certificate_as_soon_as_its_revocation_has_returned`, `tests/deployment/test_members.py::test_pilot_grows_to_three_and_its_first_machine_is_removed_for_good`
