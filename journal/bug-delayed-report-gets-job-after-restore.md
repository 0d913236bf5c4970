# After a restore, a delayed report gets a job on energy from before it

Status: fixed

- **Found by:** the independent test of the record of clients' requests under load.
- **Symptom:** one measurement of 5 J, with a reserve of 2 J, paid for a job of 2.5 J before the restore and another after it.
- **Cause:** the measurement was dated as the report's arrival less `age_s`, which omits the time in transit.
- **Fix:** a report must show that its measurement follows the restore. Its sending is bounded by the arrival of the gateway's previous report number, also for a retry. A first report and a late copy are bounded only by the restore itself, and only if their `min_version` shows that the sender knew of it; their sensors are told to poll, and the next report decides. A measurement that was recorded as older than the restore stays stale. The rule holds for 24 rounds, after which the forgotten charges would have expired. A gateway of release 0.2.0 numbers no report, so its previous message is taken as the bound: that covers a stalled link, but not a request that later ones overtake.
- **What failed first:** rejected by reasoning: subtracting `max_delay_s`. It is infinite for every retry and for every report of a 0.2.0 gateway, so those would have been stale for good.
- **Cost:** in the first 24 rounds after a restore, a measurement may be called stale although it followed the restore by up to the time between two reports of its gateway. The checkpoint has one more column per gateway.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_delayed_report_of_a_measurement_from_before_the_restore_is_stale`, `tests/coordinator/state/test_measurement_times.py::test_late_copies_of_a_stale_report_are_stale`, `tests/coordinator/state/test_measurement_times.py::test_copy_of_a_report_to_the_former_cluster_is_stale`
