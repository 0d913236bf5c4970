# A file that states UTC or an offset was read as local time

Status: fixed

- **Found by:** the independent test of the CSV reader's changes, which compared it with 0.3.0. No release has this bug.
- **Symptom:** Under `Times in UTC (24-hour clock)` and `TZ=America/Los_Angeles`, readings were stored 7 hours late. `Time (UTC)` above a row of units was refused.
- **Cause:** [An earlier fix](bug-zone-title-read-as-utc.md) took any word after `(UTC)` for a place, any number nearby for an offset, `Daylight` for a duration, and `does not observe DST` for summer time. The file then had no zone, and a `TZ` with one of its offsets, or any offset, was accepted.
- **Fix:** Each of those patterns matches only its own form. `TZ` must have every offset that the file states.
- **What failed first:** Ending a statement at its cell was rejected: `Time zone,UTC offset,-7` and `UTC+1, no DST` span cells.
- **Cost:** A title with offsets of two zones is [refused under any `TZ`](bug-some-files-of-0-3-0-are-refused.md).
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_row_of_units_leaves_the_offset_of_a_heading_unchanged`, `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
