# After a pause, etcd can answer a read from stale state

Status: fixed

- **Found by:** reading etcd's changelog ([library assumptions](library-assumptions.md)).
- **Symptom:** A client that states no version could get an old one. It did not show in 12 pauses of a real leader, so the test has a fake member.
- **Cause:** Before 3.4.42 and 3.5.28, a member that retries a ReadIndex request can accept a response from before its pause.
- **Fix:** Each read is followed by one on a second member. If that has a later revision and other entries, the first is repeated at that revision. See [etcd witnesses](etcd-witnesses.md).
- **Cost:** A third request, if a swap falls between the two reads.
- **Test:** `tests/storage/test_etcd_witness.py::test_stale_read_after_a_pause_is_repeated`
