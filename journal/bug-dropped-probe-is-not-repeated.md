# A standby stops answering gateways' probes after the owner has dropped one

Status: fixed

- **Found by:** reading `coordinator/api/gateway/forwarding.py`. It was reproduced with a mock of the owner's stream, not on real processes.
- **Symptom:** the probe stayed unanswered. By reading, a gateway whose own path to the owner is dead would then move only at its request's timeout.
- **Cause:** a worker that is still starting drops a probe and keeps the stream. The standby never sent it again, and all later probes waited for that one.
- **Fix:** the standby repeats an unanswered probe every second.
- **What failed first:** nothing.
- **Cost:** one empty frame per second while an owner is silent.
- **Test:** `tests/coordinator/api/test_forwarded_probes.py::test_probe_that_a_starting_owner_has_dropped_is_sent_again`
