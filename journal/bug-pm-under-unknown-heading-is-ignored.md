# `PM` under a heading such as `Period` is ignored

Status: fixed

- **Found by:** the independent test of [the third fix for 12-hour clocks](bug-daytime-of-twelve-hour-clock-is-misread.md).
- **Symptom:** `2:00,PM` was read as 02:00, also under an empty last heading. So was `PM CEST` under `AM/PM`.
- **Cause:** Only the heading identified the column, and only a whole cell counted.
- **Fix:** An unknown column after the time counts if one of its first cells starts with the word `AM` or `PM`. The file is then refused as with `AM/PM`.
- **What failed first:** Nothing.
- **Cost:** Morning times followed only by the initials `PM` are refused. Elsewhere in the row, the column still needs the heading `AM/PM`.
- **Test:** `tests/csv_files/test_twelve_hour_clock.py::test_pm_after_the_time_is_refused_under_any_heading`
