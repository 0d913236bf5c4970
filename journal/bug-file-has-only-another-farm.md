# `sensor run` reads another farm's sensor with the same id, if its file has only that farm after the import

Status: open

- **Found by:** the fix for [a file that gains a farm](bug-file-gains-farm-after-import.md).
- **Symptom:** After the import, the file of `north` is replaced by one whose rows all have `south`. A sensor without `farm_id` reads those with its id.
- **Cause:** The sensor does not know its farm, and the file shows no conflict.
- **Fix:** None yet. Another import ends it, and so does setting `farm_id`. Left to try: the gateway's reply names the farm.
- **What failed first:** Rejected on paper: always writing the key, which sensors of earlier releases refuse.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_shared_readings.py::test_file_that_is_replaced_by_that_of_another_farm_is_not_read`
