# A farm's 17th gateway is refused although the others have been silent for 31 days

Status: fixed

- **Found by:** the independent test of the limits and alerts.
- **Symptom:** `limit_exceeded`, while `fleet gateways` showed "31 days ago" for all 16.
- **Cause:** Silence was counted from the last check-in, so a gateway that never relayed one never became silent. One that still declared its health could be replaced.
- **Fix:** Silence is counted from the last check-in or declaration, or from the first connection.
- **What failed first:** Nothing.
- **Cost:** None measured.
- **Test:** `tests/coordinator/state/test_limits.py::test_gateway_without_sensors_is_replaced_only_after_its_declarations_end`
