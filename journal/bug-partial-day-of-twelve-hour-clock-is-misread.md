# An export of a 12-hour clock that has no whole day is stored 12 hours off

Status: fixed

- **Found by:** the independent test of [the first fix](bug-twelve-hour-clock-read-as-morning.md).
- **Symptom:** A file had the last 24 hours, with an `AM/PM` column. Of 21 stored rows, 11 were 12 hours off, as in release 0.3.0.
- **Cause:** The check needed one date with every hour exactly twice, and the column was ignored.
- **Fix:** A time that an `AM/PM` column contradicts is refused, in observations too. Without that column, a partial second pass at a constant interval is refused.
  A file with neither can equal a valid file of mornings that is sorted as text, and is read as one.
- **Cost:** A header with two `AM/PM` columns is now refused, as for every known column.
- **Test:** `tests/csv_files/test_twelve_hour_clock.py::test_time_that_the_am_pm_column_contradicts_is_refused`, `tests/csv_files/test_twelve_hour_clock.py::test_second_pass_is_refused_without_a_known_column`
