# A 24-hour file is refused if a column without a heading has the flag `A` or `P`

Status: fixed

- **Found by:** the independent test of [the third fix for 12-hour clocks](bug-daytime-of-twelve-hour-clock-is-misread.md).
- **Symptom:** Rows with `02:00,P` and `14:00,P` were refused as a 12-hour clock. Release 0.3.0 reads them.
- **Cause:** Every column without a heading after the time counted as `AM/PM`.
- **Fix:** Unless its heading says so, a column does not count if it has other codes, or the file has the hour 0 or one above 12.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/csv_files/test_twelve_hour_clock.py::test_other_codes_after_the_time_are_accepted`
