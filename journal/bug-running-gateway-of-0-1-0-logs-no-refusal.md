# A gateway of 0.1.0 that runs through the replicas' upgrade logs an outage instead of its refusal

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Its log had only `backhaul_down` and `coordinator_unreachable`, with "unknown field `precision_bits`". With `precision_bits=32`, it logged the refusal.
- **Cause:** Since 0.3.0, every `RoundChanged` has the precision. After an outage, that gateway sends no check-in until it has decoded one, so nothing of it was refused.
- **Fix:** A `WatchRound` of `protocol_version` 1 gets a reply without that field, as in 0.2.0.
- **What failed first:** Refusing the watch (on paper). The gateway would exit, and its forecast would end.
- **Cost:** One encoding per such reply. The gateway still cannot decode the status of an announced round, and retries until the opening.
- **Test:** `tests/coordinator/api/test_watches.py::test_outdated_gateway_gets_no_field_that_it_cannot_decode`
