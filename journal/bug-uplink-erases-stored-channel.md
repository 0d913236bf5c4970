# An uplink with one channel erases the other channel of that time

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** 24 acknowledged temperatures became NaN.
- **Cause:** The queue, the write and the read each replaced whole rows.
- **Fix:** All three use one merge, in which a missing value replaces nothing. It also covers check-ins, offloads and imports.
- **What failed first:** With the merge alone, a sensor whose gap an import has filled would never again match its checksum, and would always upload everything. The gateway now remembers such rows as the sensor sent them.
- **Cost:** Those rows are in memory, so a restart costs that sensor one whole upload.
- **Test:** `tests/gateway/store/test_writes.py::test_row_with_one_channel_keeps_the_other`, `tests/gateway/store/test_writes.py::test_store_equals_a_dictionary_after_any_sequence_of_operations`, `tests/gateway/jobs/test_check_in_readings.py::test_missing_value_keeps_the_stored_one_and_uploads_stay_incremental`
