# The dashboard keeps the unfinished explanation of a round that has just ended

Status: fixed

- **Found by:** the independent test in a browser.
- **Symptom:** 22 of 30 check-ins until a reload.
- **Cause:** the page fetched a round once, but reports count until its checkpoint, 20 s after its end.
- **Fix:** an explanation has `is_final`, and the page polls until it is true. `rounds --round` prints a note until then.
- **What failed first:** nothing.
- **Cost:** a few more requests during those 20 s.
- **Test:** `tests/dashboard/test_dashboard.py::test_page_replaces_outdated_state`
