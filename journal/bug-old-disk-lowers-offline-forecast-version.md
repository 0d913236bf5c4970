# A gateway with an old disk serves an older version than it has served

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** `/forecast.json` had `model_version` 2, and then 1.
- **Cause:** Only the data directory recorded the served version.
- **Fix:** `forecast.identity` shows that the directory is a copy. The forecast then has no risk until it holds a version at least as new as the cluster's first answer, also if its check rejects that one. A snapshot of the whole file system is identical to the original, so no offline gateway can detect it. For that case a request states `min_version`, which the page does by itself. A JSON client that states none has [its own entry](bug-snapshot-lowers-offline-forecast-version.md).
- **What failed first:** Rejected: waiting for the cluster after every start, which ends the offline forecast; and a cookie, which would invisibly block the page after a move to a new cluster.
- **Cost:** A data directory that is copied or moved to another disk has no forecast until the first contact.
- **Test:** `tests/gateway/forecast/test_failures.py::test_copy_of_the_data_directory_serves_nothing_until_it_is_current`, `tests/gateway/forecast/test_failures.py::test_client_gets_no_version_below_the_one_that_it_states`, `tests/gateway/forecast/test_failures.py::test_page_states_its_version_and_marks_itself_after_a_sleep`
