# One eviction deletes nearly all readings

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Of 16 days at 1 Hz, a third of one remained, and nothing was logged.
- **Cause:** 16 chunks of up to 1 MB were deleted between two measurements of the size.
- **Fix:** The size is measured after each chunk, and `readings_evicted` is logged.
- **Cost:** None known.
- **Test:** `tests/gateway/store/test_writes.py::test_write_at_the_quota_evicts_only_the_oldest_day`
