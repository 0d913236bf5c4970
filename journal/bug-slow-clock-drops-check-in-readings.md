# A gateway with a slow clock silently drops the readings of check-ins

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** 0 of 80 confirmed rows were stored.
- **Cause:** Rows ahead of the gateway's clock were dropped, even before the cluster had confirmed that clock.
- **Fix:** Until then they are stored, and withheld until their time. Afterwards they are dropped with the warning `readings_ahead_of_clock`.
- **Cost:** Before the first contact, the rows of a sensor whose own clock is ahead are stored too.
- **Test:** `tests/gateway/jobs/test_check_in_readings.py::test_only_a_confirmed_clock_drops_later_readings`
