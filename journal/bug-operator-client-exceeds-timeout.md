# `OperatorClient` waits three times its `timeout_s` for frozen replicas

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** With two of three replicas frozen, a call raised `UnavailableError` after 30 s instead of 10, and `status` took as long.
- **Cause:** The client checked its deadline only after a pass over all replicas, in which each attempt could take `timeout_s`.
- **Fix:** An attempt ends at the deadline, or after 3 s if that is later. After the deadline, only a replica that has had no attempt gets one.
- **What failed first:** Nothing. A strict deadline was rejected, because the client would never reach the majority behind three frozen replicas of seven.
- **Cost:** Calls to slow replicas failed, until [a later fix](bug-frozen-replica-fails-slow-call.md).
- **Test:** `tests/client/test_operator_timeouts.py::test_silent_replicas_exceed_the_timeout_by_at_most_one_short_attempt`
