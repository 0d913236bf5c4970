# A second restore lowers the version if the backups' periods differ

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** version 1195 was followed by 1099, and no round published again.
- **Cause:** the rate at which numbers were skipped came from the backup's `period_s`, and multiplied the cluster's whole age.
- **Fix:** the rate is a constant, and the number also exceeds a [high-water mark](restore-numbers.md).
- **Cost:** each restore skips at least 1,000,000 numbers.
- **Test:** `tests/coordinator/log/test_restoration.py::test_versions_rise_without_a_mark_if_the_periods_differ`
