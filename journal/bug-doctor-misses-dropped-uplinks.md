# `doctor` passes although all uplinks of a sensor are dropped

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** 16 of 16 were dropped, and the log named no device.
- **Cause:** Only a mapping's errors were attributed to a sensor.
- **Fix:** The device is identified before the uplink is parsed, from the payload or else the topic, and every refusal takes one path.
- **Cost:** The payload is scanned twice.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_sensor_whose_uplinks_all_fail_to_parse_is_a_fault`
