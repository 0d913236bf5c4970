# A hanging name server delays the gateway's writes to its disk

Status: fixed

- **Found by:** a review of the code and the documents.
- **Symptom:** Reproduced: with 32 hanging lookups, a write waited until lookups had timed out.
- **Cause:** A lookup cannot be cancelled, and shared asyncio's default executor with the writes.
- **Fix:** The streams' lookups have an executor of their own.
- **Cost:** None known.
- **Test:** `tests/client/test_name_lookups.py::test_hanging_name_lookups_delay_no_disk_write`
