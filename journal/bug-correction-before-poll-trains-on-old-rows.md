# A job trains on rows that its sensor has corrected

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** The job's rows had a mean of 18.1 °C, and the sensor's 23.0.
- **Cause:** The upload's limit held no row, and the gateway filled in stored rows whose checksum had just failed.
- **Fix:** Stored rows are added only before the oldest uploaded or verified row. An upload with neither gets `missing_readings`.
- **Cost:** That one job.
- **Test:** `tests/sensor/test_changed_readings.py::test_correction_before_a_poll_starts_no_job_on_the_old_rows`, `tests/gateway/jobs/test_own_rows.py::test_partial_upload_is_not_completed_with_unverified_rows`
