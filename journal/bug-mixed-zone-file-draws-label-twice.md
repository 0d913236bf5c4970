# One file with and without offsets drew labels twice in two zones

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** 26 of 96 labels differed between two gateways with one key.
- **Cause:** Local times were recorded by instant, so a row with an offset took that of another row.
- **Fix:** They are recorded by row.
- **What failed first:** Nothing.
- **Cost:** Rows that an earlier release stored in that way keep their draw.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_row_with_an_offset_takes_no_local_time_from_another_row`
