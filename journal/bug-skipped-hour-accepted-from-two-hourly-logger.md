# A two-hourly logger on standard time was read an hour early all summer

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** 2,050 of 2,400 rows were wrong, although the file had the nonexistent 02:00.
- **Cause:** The instant of the change was excused unless the file also had 03:00.
- **Fix:** It is excused only if the next row follows at the interval of its neighbours.
- **What failed first:** Requiring a neighbouring interval refused a file of two rows that starts at the change, which an existing test expects to load.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_logger_on_standard_time_is_refused_at_any_interval`
