# A sensor whose polls run into the next round sends no new readings

Status: fixed

- **Found by:** reading the code; reproduced by the test.
- **Symptom:** Readings taken during a series of polls did not reach the gateway.
- **Cause:** Only the first check-in of a wake had them.
- **Fix:** That of [the outage](bug-sensor-resends-stale-readings-in-outage.md).
- **Test:** `tests/sensor/test_changed_readings.py::test_repeated_check_ins_carry_new_readings`
