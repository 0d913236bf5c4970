# After a backhaul outage, a job has the price of the previous round's link

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** a sensor with 8 J got an offload priced at 0.51 J, which cost 101 J on the link that it had just reported. `audit` was clean.
- **Cause:** the delayed report got a job in the next round. The coordinator repeated it unchanged to the fresh report, and the gateway compared the poll only with that fresh report, so it saw no fall.
- **Fix:** the coordinator prices every repeated job on the newest report, and the gateway tests each delivery against the [job terms](job-terms.md).
- **Cost:** see [job terms](job-terms.md).
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_job_for_a_report_of_the_previous_round_is_withheld_from_a_retry`
