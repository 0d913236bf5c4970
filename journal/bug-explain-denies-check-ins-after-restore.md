# After a restore, `explain` says that a sensor has never checked in

Status: fixed

- **Found by:** the independent test of the limits and alerts.
- **Symptom:** The error named a sensor that had checked in for four rounds before the backup.
- **Cause:** An absent record was taken for proof. A restore and 30 days of silence also remove it, and `--farm` can exclude it.
- **Fix:** The error says that the cluster has no record, names the farm, and lists the possible causes.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/coordinator/api/test_api.py::test_bad_input_names_its_cause`
