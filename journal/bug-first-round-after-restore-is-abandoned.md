# The first round after a restore is abandoned beside sensors that could measure again

Status: fixed

- **Found by:** the attempt to put the schedule `disk_from_before_restore` back into the suite.
- **Symptom:** the round assigned 11 jobs for a quorum of 40, and lasted until its deadline.
- **Cause:** check-ins that had waited through the restore rightly got `stale_report`. But the answer was final, so their sensors slept through the round, although a poll would have brought a new measurement.
- **Fix:** in the first 24 rounds after a restore, such a sensor is told to poll: after 2 s, and then at doubling intervals.
- **What failed first:** the fault tests' scripted sensors never measured again at a poll, as the reference sensor does, so no correct coordinator could give them a job. They now do after `stale_report`. The first fix kept a sensor with an old measurement polling for the whole round.
- **Cost:** a sensor that keeps an old measurement polls four times before it sleeps.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_sensor_with_a_measurement_from_before_the_restore_polls_ever_less_often_until_it_has_a_new_one`, `tests/faults/test_restore_schedule.py::test_promises_hold_and_no_round_is_abandoned_with_a_disk_from_before_restore`
