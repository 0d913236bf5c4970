# A job is delivered although the poll's link makes it unaffordable

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** with 8 J, a poll at the farm's other gateway got an offload that cost 101 J, and a poll at the same gateway a local job that cost 7.1 J.
- **Cause:** the gateway scaled a job's price by the fall in goodput since the check-in that it had relayed itself, which need not be the one that was priced. It did so only for offloads.
- **Fix:** one function tests every job against its [job terms](job-terms.md). The guard and the audit now check repeated jobs.
- **Cost:** see [job terms](job-terms.md).
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_job_is_withheld_from_a_poll_whose_link_has_faded`, `tests/coordinator/state/test_job_delivery.py::test_audit_finds_a_job_that_was_repeated_at_an_outdated_price`
