# A date with `00:00:00` beside a column of times is refused with a wrong cause, or read as midnight

Status: fixed

- **Found by:** a lead from an independent test.
- **Symptom:** Beside `time`, the error was `'2025-06-30 00:00:00' has no valid time of day`. Beside `hour`, or under the heading `timestamp`, the time of day was ignored.
- **Cause:** A spreadsheet writes a date as its midnight, which counted as a time of day.
- **Fix:** In `date`, a midnight without a UTC offset is replaced by the row's time. Another time beside `time` is refused with that cause. So is a `timestamp` or `datetime` of dates alone beside times of day.
- **Cost:** Rows that an earlier release stored at midnight stay there when the file is imported again.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_date_with_midnight_is_combined_with_the_time_column`, `tests/csv_files/test_ambiguous_files.py::test_date_with_another_time_than_the_time_column_is_refused`, `tests/csv_files/test_ambiguous_files.py::test_timestamp_without_a_time_beside_a_time_column_is_refused`
