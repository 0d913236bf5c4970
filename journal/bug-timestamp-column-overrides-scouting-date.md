# A form's `Timestamp` replaced the scout's `Date`

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** A result of 14 August was stored on 20 August.
- **Cause:** The first of the known time columns was read, and the others were ignored.
- **Fix:** The written times of all such columns are compared. If they disagree, the file is refused. If they agree, a note names the one that was read.
- **What failed first:** Refusing every file with two columns was rejected: loggers write Unix seconds beside a local date. For the same reason, readings may differ by a UTC offset.
- **Cost:** A redundant column is parsed too.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_two_columns_that_disagree_on_the_time_are_refused`
