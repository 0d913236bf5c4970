# A file was refused for a column that only repeats its timestamp's date

Status: fixed

- **Found by:** the independent test of the CSV reader's changes, which compared it with 0.3.0. No release has this bug.
- **Symptom:** Beside a full timestamp, `2025,June,30`, a weekday, `NA` or the same date at midnight was said to differ from it.
- **Cause:** [The comparison of time columns](bug-timestamp-column-overrides-scouting-date.md) counted every cell that it could not parse as a disagreement, and midnight as a time of day.
- **Fix:** Midnight stands for its whole day. Month names and two-digit years are compared. A missing value, and a `day` that forms no date, are left out.
- **What failed first:** Ignoring every cell that cannot be parsed was rejected: `last Monday` beside a form's timestamp is a disagreement.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_column_that_states_no_other_time_makes_no_difference`
