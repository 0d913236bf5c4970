# A 12-hour file of the daytime, or with a gap, or in sorted order, is read as mornings

Status: fixed

- **Found by:** the independent test of [the second fix](bug-partial-day-of-twelve-hour-clock-is-misread.md).
- **Symptom:** The afternoon of a file from 8:00 to 5:00 was read 12 hours early. So was that of a day with one hour missing, of sorted days, and of a file whose column of `PM` had no heading.
- **Cause:** The check needed a second pass at a constant interval, or the heading `AM/PM`.
- **Fix:** Readings with only the hours 1 to 12 are also refused if evenly spaced hours roll over at 12, if a second pass has steps of up to three hours, or if two dates have all twelve hours.
  The column after the time counts as `AM/PM` if its heading is empty, `AM or PM` or `Meridiem`. One afternoon without such a column equals a valid morning, and is read as one.
- **Cost:** A logger that really runs from 01:00 to 12:00 on several days needs `AM` and `PM` in its times.
- **Test:** `tests/csv_files/test_twelve_hour_clock.py::test_pass_from_12_to_1_is_refused_without_a_known_column`, `tests/csv_files/test_twelve_hour_clock.py::test_sorted_days_of_a_twelve_hour_clock_are_refused`, `tests/csv_files/test_twelve_hour_clock.py::test_second_pass_with_a_missing_hour_is_refused`, `tests/csv_files/test_twelve_hour_clock.py::test_am_pm_column_after_the_time_is_found_under_other_headings`, `tests/csv_files/test_twelve_hour_clock.py::test_sorted_morning_is_accepted`
