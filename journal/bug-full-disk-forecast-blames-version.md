# On a full disk, the page blames the model

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** It called a version "clearly worse" that no check had rejected.
- **Cause:** Every gap to the newest version had that one reason.
- **Fix:** `version_error` has the true one: a failed write, unreadable observations or a failed check.
- **Cost:** A new key in `/forecast.json`.
- **Test:** `tests/gateway/forecast/test_failures.py::test_page_names_a_disk_fault_and_does_not_blame_the_version`
