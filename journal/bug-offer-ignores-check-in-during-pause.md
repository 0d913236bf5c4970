# After a pause, a sensor gets an offer that its newest check-in cannot afford

Status: fixed

- **Found by:** the search for the cause of one `budget.low_estimate` in fault schedule 17.
- **Symptom:** a sensor reported 8 J, and then 3 J during a pause. The next round offered it a job with a limit of 3.49 J, beside a reserve of 2 J. The gateway tests each offer against the fresh check-in, so no battery was overspent.
- **Cause:** to bound its log, a paused cluster answered repeated check-ins without recording them. The guard tests an offer against the recorded report, so it passed.
  Schedule 17 pauses the cluster, and we found no other way past the guard. Its history was not kept, so that it failed for this reason is an inference.
- **Fix:** a pause records every check-in until four periods after the last round's deadline. A round that opens later than that has no offers, so each of its jobs answers a new check-in. A successor derives the same from the rounds' times.
- **What failed first:** nothing was built first. Marking such a sensor as having no labels would have hidden it from the forecast, and so woken last resorts. Keeping the check-ins in the owner's memory would not survive a failover.
- **Cost:** a pause logs up to five wakes. In the round after a longer pause or outage, every sensor polls for its job.
- **Test:** `tests/coordinator/state/test_paused_reports.py::test_sensor_that_has_run_low_during_a_pause_gets_no_offer_but_a_job_once_it_has_recharged`
