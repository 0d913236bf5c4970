# The key `"*"` of `mqtt.device_types` overrides the entry of a device's name or type

Status: fixed

- **Found by:** a review of the gateway's fixes.
- **Symptom:** A freezer with an empty entry was stored as air temperature.
- **Cause:** The DevEUI is compared first, and `*` matched it.
- **Fix:** That key counts only if no other matches.
- **Cost:** None.
- **Test:** `tests/gateway/mqtt/test_uplinks.py::test_key_that_matches_every_device_comes_last`
