# A key such as `eui-24e124*` never matches a device's name

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** The uplinks were acknowledged and dropped.
- **Cause:** Normalization removed `eui-` from the name, but not from a pattern.
- **Fix:** A pattern is also compared with the name as it is written.
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_uplinks.py::test_key_of_device_types_matches_the_name_as_it_is_written`
