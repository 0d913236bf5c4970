# A sensor whose `sequence` skips a number before each poll never hears of its job

Status: fixed

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** it polled about 100 times until the round closed, although its job had been assigned and charged. Release 0.3.0 delivered the job at the first poll.
- **Cause:** a skipped number makes the gateway ask for the profile. It dropped the held decision with the profile, so the repeated poll started a new exchange.
- **Fix:** the gateway keeps the decision over a forward skip within one boot, and uses it if the profile turns out unchanged.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_job_reaches_a_sensor_that_skips_a_sequence_number_before_each_poll`
