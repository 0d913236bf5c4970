# The repeated hour of autumn was stored an hour early if the times drifted

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** With an interval of 901 s, the second pass landed among the first.
- **Cause:** A row moved to the second pass only if the same text had occurred before.
- **Fix:** The second pass starts after the one step of the series that is an hour shorter than usual. Where the order shows none, a note says so.
- **What failed first:** A search for a step back alone misses an hourly logger, whose step is about zero, in either direction.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_row_order_separates_the_repeated_hour_at_any_interval`
