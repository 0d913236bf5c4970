# Concurrent writes of one blob can leave it out of the log's size

Status: fixed

- **Found by:** a test run that delayed random jobs of the thread pools.
- **Symptom:** `get_round_sizes` lacked a blob that two tasks had written at once, so the quota saw a smaller log until the next restart.
- **Cause:** only the first of the concurrent writes was counted, and only if it found no file. If the second one's thread ran first, neither counted.
- **Fix:** the first write that reports a new file counts, whichever it is.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/storage/test_replication.py::test_round_sizes_count_a_blob_once_whichever_concurrent_write_creates_it`
