# A file sorted by local time lost readings of autumn's repeated hour

Status: fixed

- **Found by:** the independent test of the CSV reader's changes, which compared it with 0.3.0. No release has this bug.
- **Symptom:** 55 of 60 rows at an interval of 10 minutes were stored, with no note.
- **Cause:** Sorting interleaves the two passes. [The search for the change](bug-repeated-hour-needs-equal-times.md) took the first of their zero steps, and moved all later rows of both passes to the second.
- **Fix:** A shortest step that is not unique marks no change. Each time is then read as summer time, and its repetition as standard time, with a note.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_file_sorted_by_local_time_keeps_both_passes_of_the_repeated_hour`
