# A refused gateway of release 0.1.0 raises no alert, and `doctor` blames its power or backhaul

Status: fixed

- **Found by:** the independent test of the limits and alerts.
- **Symptom:** A gateway that first connected after the replicas' upgrade was listed with the contact `never`. One that had connected before lost its alert after a day, although it went on trying.
- **Cause:** The alert used the registry, which a refused request does not change, and omitted gateways without a check-in for a day.
- **Fix:** The owner keeps in memory when it last refused each gateway. It names the gateway until that is upgraded or revoked, or has not tried for a day. After a failover, the gateway's next attempt restores the entry.
- **What failed first:** Rejected: recording the refused `Connect` in the log. A delayed copy would then lock out the upgraded gateway.
- **Cost:** None measured.
- **Test:** `tests/coordinator/state/test_outdated_gateways.py::test_gateway_is_named_for_as_long_as_it_is_refused`
