# A gateway that a restarted pilot does not admit logs no cause

Status: fixed

- **Found by:** the independent test of the clients.
- **Symptom:** its log had nothing about it. Only the pilot logged `new_gateway_waits`.
- **Cause:** the client recorded an error only when no reply arrived.
- **Fix:** a `Retry` of its `Connect`, except for an overload, is a fault with the cause `refused`, and advises `joulefed status`. The log and the metrics have it, and so does [`doctor`](bug-held-back-gateway-passes-doctor.md).
- **What failed first:** a new cause or field in `Retry` (on paper), which older gateways cannot decode.
- **Cost:** a gateway that starts while its partition has no owner reports the same.
- **Test:** `tests/client/test_gateway.py::test_deferred_connect_is_a_fault_until_the_cluster_admits_the_gateway`
