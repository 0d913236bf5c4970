# After two growths, the retry of an old batch never gets a final answer

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** the lookup failed on a deleted checkpoint at every retry.
- **Cause:** the receipts and the registry that explains them can be in two other partitions, and only the first one's retention was checked.
- **Fix:** the answer is `expired` once either is deleted.
- **Test:** `tests/coordinator/api/test_server.py::test_retry_is_expired_once_a_third_partition_has_deleted_its_registry`
