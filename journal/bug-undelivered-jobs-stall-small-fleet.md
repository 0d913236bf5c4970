# A small fleet answers `quorum_unreachable` for 24 rounds after a round that closed early

Status: fixed

- **Found by:** 1 of 4 runs of the control for [the mixed fleet](bug-mixed-fleet-loses-reachable-rounds.md), on a busy machine.
- **Symptom:** two rounds published at a quorum of 2. The next five, at a quorum of 4, assigned no job, although 6 updates were possible.
- **Cause:** that run's log is gone, and 10 more real runs passed. The same fleet on a gateway's round core and a manual clock, with random start times and delays, showed the symptom with one seed.
  There, a round closed between three sensors' decisions and their polls. They never heard of those jobs, so no report settled the charges. With 3.5 J, none could afford a second job until the charges expired, 24 rounds later.
- **Fix:** at the close, a gateway reports each decided job that it has not delivered. The job is then charged like an unresolved offer, until a measurement that certainly follows the deadline. That seed now loses one round.
  Without such a report, as after a reply that the radio lost, the job may have run, and its charge stays as the budget promise demands.
- **What failed first:** our guess that estimates from slow jobs were to blame. Dropping the charge at once was rejected by reasoning: a sibling, or the gateway before a restart, may have delivered the job.
- **Cost:** one more field in `CheckIns`.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_undelivered_job_is_settled_by_a_measurement_after_the_deadline`
