# Two clock jumps clear the charge of an offer that was handed over

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** after a gateway's crash and two steps of the replica's clock, one measurement of 5 J paid for 5.05 J of jobs.
- **Cause:** an unresolved offer is settled by a measurement after its round's deadline. The count of rounds that guarded against the clock allowed for only one period cut short.
- **Fix:** the cluster clock records when it started or last stepped by over a second. Any earlier round may really have had its whole duration left then, so only a measurement from a deadline and an announcement after that settles an offer. The owner logs this as an infinite `max_delay_s`, so a replay needs no clock, and earlier logs replay as before. A monotonic clock that runs several times too fast, with no step, is still met only by the count of rounds.
- **What failed first:** rejected by reasoning: a higher count of rounds, which one more jump defeats; and letting offers expire only like jobs, which locks the budgets of a crashed gateway's sensors for 24 rounds.
- **Cost:** for `deadline_s` plus 20 s after a worker's start or a step of the clock, no measurement settles an unresolved offer.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_unresolved_offer_stays_charged_for_a_deadline_after_a_clock_step`, `tests/coordinator/state/test_measurement_times.py::test_clock_records_its_start_and_its_steps_but_no_small_correction`
