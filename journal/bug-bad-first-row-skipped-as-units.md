# Leading rows with a bad cell were dropped as units

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** `creek,"January 06, 2027",yes` was skipped, and the rest was imported.
- **Cause:** Every row in which no cell starts with a digit counted as units.
- **Fix:** A row with a month-name date, or with an id that is enrolled or occurs further down, is data. The note quotes what it skips.
- **What failed first:** Nothing.
- **Cost:** None. A first row with an unknown id, no date and no number still looks like units.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_bad_first_row_is_not_skipped_as_units`
