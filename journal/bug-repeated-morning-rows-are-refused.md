# A file that has one morning's readings twice is refused as one of a 12-hour clock

Status: fixed

- **Found by:** the independent test of [the check for that clock](bug-twelve-hour-clock-read-as-morning.md).
- **Symptom:** Two joined copies of an export from 01:00 to 10:00 were refused. Release 0.3.0 reads them correctly.
- **Cause:** The check looked only at the order of the hours.
- **Fix:** A copy of an earlier row no longer counts as a second pass.
- **Cost:** None known.
- **Test:** `tests/csv_files/test_twelve_hour_clock.py::test_repeated_rows_of_a_morning_are_accepted`
