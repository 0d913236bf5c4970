# A pilot that may not read one old round's directory never serves after a restart

Status: fixed

- **Found by:** the independent test of the changes to the catch-up.
- **Symptom:** it stayed "catching up". Release 0.3.0 resumed its rounds.
- **Cause:** [the fix for such a directory on one of several replicas](bug-denied-blob-directory-blocks-all-replicas.md) made each catch-up list every local round.
- **Fix:** only a replica with peers does so.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/storage/test_replication.py::test_pilot_starts_with_a_round_directory_that_it_may_not_read`
