# The dashboard shows outdated or wrong states

Status: fixed

- **Found by:** the independent test in a browser.
- **Symptom:** the red line on the lost majority stayed after the server had stopped, an announced round was "open", and the round id `007` was an error.
- **Cause:** that line belonged to no feed; the title showed the raw phase; the id was parsed as a JSON number.
- **Fix:** the line is hidden while its feed is stale, the title says "announced", and leading zeros are dropped.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/dashboard/test_dashboard.py::test_page_replaces_outdated_state`
