# A few CSV files that 0.3.0 reads correctly are refused as ambiguous

Status: fixed

- **Found by:** the independent test of the CSV reader's changes, which compared it with 0.3.0. No release has this bug.
- **Symptom:** These need an edit or an option: a title that mentions a second zone, or capitals such as `(LEFT` where a zone could stand; a second date column without a year; a comma after every row of integers whose last column is not read. The error names the cause. `Time zone: Europe/Berlin,Exported at 10:00 UTC` was also read an hour late under `TZ=Europe/London`; that part is fixed.
- **Cause:** The checks for two zones, two time columns and unquoted commas cannot tell these files from those that 0.3.0 misreads.
- **Fix:** A zone name directly after the label outranks later offsets, and so does an offset before a remark on the local time or the export. Capitals before an ordinary word are no zone unless the zone database has them. A date without a year is compared in the years around the row's time. The rows of integers stay refused: they are the same text as rows with a decimal comma and an empty last cell.
- **What failed first:** Dropping a remark after any mention of UTC would have removed the only offset of `not UTC (local time is UTC+2)`.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_file_that_release_0_3_0_reads_correctly_is_accepted`
