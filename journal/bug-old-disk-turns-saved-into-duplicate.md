# After an old disk, a saved job is reported as a duplicate

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** A sensor that had uploaded once was told `saved`, and then `duplicate`.
- **Cause:** The old disk's update was sealed again, so its digest differed from the receipt's.
- **Fix:** A recovered update that meets another batch's receipt ends as `unknown`, as after an empty disk.
- **What failed first:** Rejected: `saved`, since the receipt may be that of another upload through another gateway.
- **Test:** `tests/gateway/test_job_outcomes.py::test_saved_update_that_an_old_disk_seals_again_is_no_duplicate`
