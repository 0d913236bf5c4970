# A title row that starts with a quoted word was refused

Status: fixed

- **Found by:** reading the CSV reader.
- **Symptom:** `"North" block` above the header gave the error for an unbalanced quote.
- **Cause:** The title rows were read again with the strict rules for data.
- **Fix:** Only the rows below the header are read strictly.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_trailing_delimiters_and_quotes_in_a_title_make_no_difference`
