# A pilot that restarts before its gateway's first check-in needs an operator

Status: fixed

- **Found by:** the analysis of [the fix for a pilot's snapshot](bug-pilot-snapshot-acknowledges-lost-batch.md).
- **Symptom:** a gateway was installed and had connected. The pilot restarted, and then served none of its check-ins within 60 s.
- **Cause:** a gateway counted as new until it had relayed a check-in.
- **Fix:** it counts as new only until its first `Connect`. So every gateway that the pilot served before a restart is served after it, with no operator.
  [One that has never connected must still wait](bug-pilot-snapshot-serves-old-client.md) for an operator. So does one that only replicas of 0.1.0 have seen, which recorded no serial number.
- **What failed first:** a client with no request to send did not reconnect to a restarted pilot, and so held up its growth. It now does.
- **Cost:** an installed gateway without sensors now also holds up a growth while it is offline.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_restart_holds_back_only_the_gateways_that_have_never_connected`, `tests/client/test_gateway.py::test_idle_client_reconnects_to_a_pilot`
