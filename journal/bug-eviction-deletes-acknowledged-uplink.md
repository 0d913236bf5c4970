# An eviction deletes the late uplink that is about to be acknowledged

Status: fixed

- **Found by:** a review of the code and the documents.
- **Symptom:** Reproduced: rows for the oldest day of a full store were gone when their flush reported success.
- **Cause:** The eviction took the oldest chunks, whatever the write had added to them.
- **Fix:** An evicted chunk keeps the rows of the present write. A later eviction takes them first.
- **Cost:** None known.
- **Test:** `tests/gateway/store/test_writes.py::test_eviction_keeps_the_rows_of_the_write_that_caused_it`
