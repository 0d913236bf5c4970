# After a delayed report, handed-over jobs look late by that delay

Status: fixed

- **Found by:** the runs of real fleets with outages in [the round core's journal](gateway-round-core.md).
- **Symptom:** after a report that waited 15 s, the ledger had each of its jobs start 15 s late, so the planner admitted slower uploads.
- **Cause:** `start_after_s` counts from the sending of the report, and the owner added it to the arrival.
- **Fix:** a hand-over also states `start_to_deadline_s`, which no delay of the report changes. Both give an upper bound of the start, and the owner takes the lower.
- **What failed first:** the earlier plan was to count from the opening. A gateway that first hears of a round after its opening does not know that time, but every status has the deadline.
- **Cost:** one more field in `HandOver`. The gain in round delay was not measured on real processes.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_delay_of_a_report_does_not_shift_the_start_of_its_hand_overs`
