# A removed replica passes `too_large` on to a gateway, which discards a valid batch

Status: fixed

- **Found by:** the independent test of [an earlier fix](bug-removed-replica-forwards-forbidden.md).
- **Symptom:** A standby was paused, removed and resumed during a round. In three runs, 17 of 24 valid batches of 2 MB that were sent to it got `too_large: ... the limit is 524288`.
  A gateway discards such a batch, and reports its updates as `invalid_update`. Without the removal, all were accepted.
- **Cause:** The owner gave the refused replica a gateway's stream, whose size limit is lower than a forwarding stream's. It rejected the frame before the code that answers `unavailable` saw it.
- **Fix:** A refused stream has one reply for every request, whatever its size.
- **What failed first:** Nothing. A forwarding stream's limits were rejected, because a revoked certificate could then make the owner buffer 32 MiB per connection.
- **Cost:** None.
- **Test:** `tests/coordinator/api/test_forwarding.py::test_refused_replica_gets_no_rejection_to_pass_on_to_a_gateway`
