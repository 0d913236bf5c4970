# An oversized request gets plain text instead of the documented JSON error

Status: fixed

- **Found by:** reading the code.
- **Symptom:** Status 413 came with aiohttp's own text.
- **Cause:** No handler caught that exception.
- **Fix:** Workers and the supervisors' member changes answer it as JSON.
- **Cost:** None.
- **Test:** `tests/coordinator/api/test_access.py::test_oversized_body_gets_a_json_error`
