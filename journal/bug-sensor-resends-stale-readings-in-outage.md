# The forecast freezes for a whole backhaul outage

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** After six check-ins that got 5.03, `age_s` was above 18,000 and growing.
- **Cause:** The sensor read its recent readings once, and retried with those bytes across rounds.
- **Fix:** Each check-in reads them, and sends them unless an answered check-in of this wake had the same bytes.
- **Cost:** A poll or retry after a new reading carries up to 512 bytes more.
- **Test:** `tests/sensor/test_changed_readings.py::test_repeated_check_ins_carry_new_readings`
