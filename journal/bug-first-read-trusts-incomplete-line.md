# A truncated id, time or `-9999` stays stored if it ends a file at its first read

Status: open

- **Found by:** the fix for [incomplete lines](bug-incomplete-line-stays-stored.md), and its independent test.
- **Symptom:** An import, or `sensor run` at its start or after the file was replaced, takes `-9` of `-9999` for a reading. A truncated number [is corrected](bug-replaced-file-correction-not-saved.md).
- **Cause:** The bytes equal those of a complete file without a final newline.
- **Fix:** None yet. `gateway readings delete` removes the row. Left to try: a message by which a sensor withdraws a reading.
- **What failed first:** Rejected on paper: never reading such a line, which loses the last row of ordinary exports.
- **Cost:** None.
- **Test:** `tests/sensor/test_file_hardware.py::test_incomplete_line_of_a_new_file_is_not_read`
