# 200 unenrolled devices silence every MQTT warning

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** Not even `mqtt_unavailable` was logged for the rest of the hour.
- **Cause:** All warnings shared one limit.
- **Fix:** Each event, and each enrolled sensor, has its own. Exceeding one logs `warnings_suppressed`.
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_unenrolled_devices_suppress_only_their_own_warnings`
