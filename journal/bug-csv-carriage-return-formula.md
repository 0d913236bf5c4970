# A gateway's text becomes a formula in the operator's CSV files

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** A carriage return in an id started a new row with `=1+1`.
- **Cause:** `csv.writer` quotes only the characters of its line terminator, and names could hold control characters.
- **Fix:** A worker rejects a new sensor id or a health report with a non-printing character. The writer puts a backslash escape for each one that is already stored.
- **What failed first:** Rejected on paper: a pattern on `Name`, which would also make stored logs with such a name unreadable.
- **Cost:** None measured.
- **Test:** `tests/csv_files/test_spreadsheet.py::test_writer_keeps_a_carriage_return_inside_its_cell`, `tests/coordinator/api/test_access.py::test_name_with_a_non_printing_character_is_refused`
