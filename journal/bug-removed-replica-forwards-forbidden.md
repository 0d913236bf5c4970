# During `replica remove`, a valid gateway can get `forbidden`

Status: fixed

- **Found by:** the independent test of the core, in `benchmarks/member_changes.py --lead 6` on shared cores.
- **Symptom:** A gateway got `forbidden: certificate ... is revoked`, with the serial number of the replica that was being removed. A gateway exits on that reply, or fails its check-ins.
  With a replica that was paused, removed and resumed, ten of ten gateways that asked it got that reply.
- **Cause:** The owner refused the removed replica's stream, and rejected each request on it. That replica still ran, and passed the rejections on as the owner's replies.
- **Fix:** On a refused replica's stream, the owner answers `unavailable`, so the gateway tries another replica. Large batches needed [a second fix](bug-removed-replica-rejects-large-batch.md).
- **What failed first:** Nothing. The forwarding replica cannot filter `forbidden`, which is also the owner's reply to a revoked gateway.
- **Cost:** None.
- **Test:** `tests/coordinator/api/test_forwarding.py::test_refused_replica_gets_no_rejection_to_pass_on_to_a_gateway`
