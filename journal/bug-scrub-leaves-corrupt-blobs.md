# The scrub leaves corrupt blobs unrepaired

Status: not reproduced

- **Found by:** the independent test of the core.
- **Symptom:** After 210 s, 51 of 97 corrupt blobs were repaired. In a second run with every fifth blob corrupt, all 29 were repaired within 90 s.
- **Cause:** Probably the first run ended too early. The scrub reads intact blobs too, at the documented 1.5 a second at most, so 97 among about 485 take over 320 s.
- **Fix:** None.
- **Cost:** None.
- **Test:** `tests/storage/test_replication.py::test_scrub_replaces_a_corrupt_blob_that_nobody_reads`
