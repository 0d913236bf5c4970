# After a phone's sleep, the page shows old ages with no notice

Status: fixed

- **Found by:** reading the code; reproduced by the test, with a jump of the browser's clock.
- **Symptom:** The notice stayed hidden after a jump of 8 hours without a connection.
- **Cause:** An animation's delay showed the notice, and animations stop during a sleep.
- **Fix:** The page compares `Date.now()` with its last refresh every second, and then shows the notice and refreshes.
- **Test:** `tests/gateway/forecast/test_failures.py::test_page_states_its_version_and_marks_itself_after_a_sleep`
