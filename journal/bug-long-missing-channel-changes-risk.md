# A sensor without one channel for over a day gets a wrong stale risk, and later is not named

Status: fixed

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** After 34 hours without humidity, the risk was 0.557, and that of a silent sensor with the same complete rows was 0.586. After 60 hours, the plot had no risk and no named sensor.
- **Cause:** The forecast reads `history_s` plus a day before the newest row, which truncates the window of an older complete row. A channel without any value in that span was ignored.
- **Fix:** A truncated window gives no prediction. A sensor without a prediction is named if a channel has no value in the span.
- **Cost:** Such a sensor has no stale risk after 24 hours.
- **Test:** `tests/gateway/forecast/test_missing_channel.py::test_sensor_is_named_and_has_no_risk_from_a_truncated_window`
