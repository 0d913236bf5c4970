# Sensors `A1` and `a1` share one series of uplinks

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** `a1` got the uplinks of both.
- **Cause:** Sensors, and also the keys of `mqtt.device_types`, were looked up only by their normalized ids.
- **Fix:** The exact id comes first. A name that fits two sensors and equals neither is dropped, and reported for both.
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_exact_name_comes_first_and_an_ambiguous_one_is_refused`
