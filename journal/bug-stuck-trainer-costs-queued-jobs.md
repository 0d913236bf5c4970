# One stuck job costs the jobs behind it

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** Two healthy jobs ended as `late`, and the round was abandoned.
- **Cause:** A job held its core until the round's deadline.
- **Fix:** After 1.5 times its expected duration, a job gives up its core and goes on beside the next. The expected duration is `job_cpu_s`, or the last successful job's if longer.
- **What failed first:** Rejected: ending the job then, which would fail every job of a gateway that declares too low a `job_cpu_s`.
- **Cost:** Up to 8 more trainer processes. A ninth stuck job holds its core.
- **Test:** `tests/gateway/test_job_outcomes.py::test_job_behind_a_stuck_one_is_saved`
