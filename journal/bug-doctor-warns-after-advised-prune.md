# `doctor` still warns of plot blocks after the prune that it advised

Status: fixed

- **Found by:** reading the source.
- **Symptom:** the warning stayed if the cleanup had needed no version of its own.
- **Cause:** it compared `pruned_round_id`, which is that of the earlier full copy on which the kept versions build.
- **Fix:** it also compares the oldest readable version with the last one before the cleanup.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/coordinator/log/test_cleanup.py::test_advised_prune_ends_the_warning_if_no_cleanup_version_was_needed`
