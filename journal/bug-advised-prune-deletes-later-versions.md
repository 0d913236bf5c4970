# The prune that `doctor` advises after release 0.1.0 deletes every version since the upgrade

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Version 2 was the cleanup, and `doctor` advised `model prune --before 5`. That deleted versions 2 to 4, which have no plot blocks, so no rollback was left.
- **Cause:** The advice named the newest version.
- **Fix:** It names the first version after the last one that may have such blocks.
- **What failed first:** Nothing.
- **Cost:** While it warns, `doctor` reads one record per 128 rounds since the cleanup, and up to 128 more. If a restore has skipped that number, it still names the newest version.
- **Test:** `tests/coordinator/log/test_cleanup.py::test_blocks_of_outdated_gateways_are_removed_for_good`
