# A sensor with one gateway in reach keeps its old price after a change of profile

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** the changed profile went to a gateway that crashed before reporting it. Back at its first gateway, the sensor got jobs priced at 1.03 J that cost 9.03 J.
- **Cause:** a gap in `sequence` made a gateway ask for the profile only if the sensor had named several gateways at once. A sensor names only those in reach.
- **Fix:** any step of `sequence` other than 0 or 1 makes the gateway ask. A step back, as from an erased device with the same `boot_count`, had the same hole.
- **What failed first:** rejected by reasoning: letting the coordinator say whether the farm has a sibling. A new sibling answers sensors before the coordinator has heard of it.
- **Cost:** firmware that skips sequence numbers sends one more message after each skip. The reference sensor skips none.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_sensor_with_one_link_is_asked_for_its_profile_after_unseen_check_ins`
