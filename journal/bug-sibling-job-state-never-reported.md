# A sensor never learns the outcome of a job at another gateway

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** `last_job` was (0, `unknown`) after each of three saved jobs.
- **Cause:** Only the job's gateway knows its state, and the sensor checks in elsewhere.
- **Fix:** After such a job, the reference sensor asks that gateway's `/v1/status` before its next check-in, in up to three rounds, and gives its hardware the answer as `last_job`. The gateway's reply on the wire is unchanged, so other firmware must do the same, as the protocol now says.
- **What failed first:** Rejected: checking in at the job's gateway, which lacks the sensor's next offer and its profile.
- **Cost:** One small exchange per such job.
- **Test:** `tests/gateway/test_job_outcomes.py::test_sensor_learns_the_outcome_of_a_job_at_another_gateway`
