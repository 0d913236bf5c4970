# An unquoted decimal comma stored a diseased plot as healthy

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** `creek,<time>,0,8,` under four headings was stored as 0, with no note.
- **Cause:** Surplus cells were accepted whenever they were empty.
- **Fix:** A row with surplus cells is refused if two neighbours could be one number or one phrase, and so are digits in an unnamed column after an integer. A file whose every row has the same surplus still loads, unless every row could be split, no number has a decimal point, and the last column is not read or there is one row.
- **What failed first:** Refusing every surplus cell was rejected: some loggers end each row with a delimiter, and such files load correctly.
- **Cost:** A stray trailing comma after two integers or two words is now refused, with its row. `0,8` under `value,remarks`, with no further cell, is a valid row, and is read as written.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_row_that_an_unquoted_comma_may_have_shifted_is_refused`
