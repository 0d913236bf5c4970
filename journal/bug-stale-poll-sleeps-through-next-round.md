# After a restore, a sensor with an old measurement is told to sleep through the next opening

Status: fixed

- **Found by:** the independent review of the fixes to the planner.
- **Symptom:** in a round that closes after 570 s, a sensor's last poll was due after 1,053 s, which is 153 s into the next round. No release had this.
- **Cause:** the [doubling interval](bug-first-round-after-restore-is-abandoned.md) of the polls had no bound, and a sensor sleeps for all of `wait_s`.
- **Fix:** if the next poll would follow the round's close, the answer is final.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_sensor_with_a_measurement_from_before_the_restore_is_not_told_to_poll_after_the_close`
