# An import says that a file has no rows, if it has skipped the only one

Status: fixed

- **Found by:** the independent test of the fix for [a file's first read](bug-first-read-trusts-incomplete-line.md), which caused it. No release has it.
- **Symptom:** The row had no newline, and a process had the file open for writing. The error named neither.
- **Cause:** Notes are printed only after a success.
- **Fix:** An error about the file's rows includes the note on the skipped line.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/gateway/store/test_import.py::test_error_names_the_skipped_line_if_it_has_the_only_row`
