# On some Python builds, the error for `--replica [::1]7500` does not name the expected format

Status: fixed

- **Found by:** the test suite on Debian's Python 3.11.2.
- **Symptom:** The address was refused with only "Invalid IPv6 URL".
- **Cause:** That build's `urlsplit` refuses text after the bracket itself, and ran before the check of the format.
- **Fix:** The format is checked first.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/deployment/test_commands.py::test_init_refuses_bad_options_before_writing`, on such a build.
