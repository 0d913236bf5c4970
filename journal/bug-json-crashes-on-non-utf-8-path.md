# `--json` ended in a traceback if a path was not UTF-8

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `cluster backup` and `model export` succeeded, and then raised `UnicodeEncodeError`.
- **Cause:** Such a path has surrogates, which JSON cannot hold.
- **Fix:** They are escaped, as in the text output.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/archive/test_reader.py::test_json_names_a_path_that_is_not_utf_8`
