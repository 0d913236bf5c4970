# `unknown_sensor` lasts an hour after the sensor is imported

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** The metric stayed at 1 while the sensor delivered updates.
- **Cause:** Unknown sensors shared one entry, which only time cleared. `wrong_key` likewise outlasted a retirement.
- **Fix:** The newest 256 unknown key ids are recorded, and a reload clears the enrolled ones and the faults of retired sensors.
- **Test:** `tests/gateway/test_connection_faults.py::test_refusal_ends_with_the_import_or_retirement_of_its_sensor`
