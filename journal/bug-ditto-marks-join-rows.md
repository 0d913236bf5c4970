# Two ditto marks drop a row, and give its values to another

Status: fixed

- **Found by:** a lead from an independent test.
- **Symptom:** With a lone `"` in two rows, the rows between them vanished, and the first got the last cells of the second. No note appeared.
- **Cause:** The two quotes form one valid quoted cell.
- **Fix:** A file is refused if a quoted cell starts with a delimiter or a line break and has the delimiters of a whole row, or if two marks in one row shift a known column.
- **Cost:** A real note of that shape is refused. A quote that opens before text and closes in a later row still counts as one cell.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_ditto_marks_that_join_cells_are_refused`, `tests/csv_files/test_ambiguous_files.py::test_quoted_note_is_not_a_ditto_mark`
