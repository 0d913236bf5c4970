# Afternoon readings of a 12-hour clock are stored as the morning's

Status: fixed

- **Found by:** the independent test of the gateway.
- **Symptom:** A file had AM and PM in a column of their own. Of its 72 rows 36 were stored, 33 of them 12 hours off, with only a note on replaced rows.
- **Cause:** A time without AM or PM was always read as one of a 24-hour clock.
- **Fix:** A file of readings is refused if it has only the hours 1 to 12, and a sensor passes through them twice on one date. Without that, it equals a valid file of mornings.
- **Cost:** None known.
- **Test:** `tests/csv_files/test_twelve_hour_clock.py::test_twelve_hour_clock_without_am_and_pm_is_refused`
