# A file with a comma after every row was refused although no cell could have shifted

Status: fixed

- **Found by:** the independent test of the CSV reader's changes, which compared it with 0.3.0. No release has this bug.
- **Symptom:** `<time>,20,60,3.6,` in every row was refused if the last column was not read. So were two ids before the date.
- **Cause:** [The check for unquoted commas](bug-decimal-comma-shifts-columns.md) looked for decimal points only in the columns that are read, and for split cells also before the date.
- **Fix:** A decimal point counts in any column. Cells before the date are not checked, since their shift leaves no date in that column.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_trailing_commas_are_ignored_if_other_cells_exclude_a_shift`
