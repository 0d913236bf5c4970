# JSON `false` in an uplink is stored as 0 °C

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** An unplugged probe gave 0 °C, in place of the next mapping's 21.5 °C.
- **Cause:** `float()` accepts booleans.
- **Fix:** A boolean is neither a number nor a time. A time of `true` had been suspected too. It was already left out, as over a year old, so only its message changed.
- **Cost:** A codec that writes a channel as a boolean must write 0 or 1.
- **Test:** `tests/gateway/mqtt/test_uplinks.py::test_boolean_is_neither_a_number_nor_a_time`
