# Going back to an earlier release after a restore by this one lowers the model version

Status: open

- **Found by:** the independent test of the operator's tools.
- **Symptom:** On real processes, a pilot of 0.3.0 was upgraded, restored from a backup, and then taken back by restoring its old backup with 0.3.0. The version fell from 11,549,985 to 1,041. With 0.1.0 it fell too. Without the first restore it rises.
- **Cause:** A restore by this release skips a million numbers per second of the cluster's age. Earlier releases skip two, and read no high-water mark.
- **Fix:** None yet, and the upgrade guide advises against that order. Left to try: a command of this release that raises the numbers in a copy of the old backup, in that backup's format.
- **What failed first:** No fix was built. The former rate was rejected by reasoning: a restore also skips a million beyond the mark, which that clock would overtake only after six days, so a lost mark would repeat numbers without any downgrade.
- **Cost:** None.
- **Test:** `tests/coordinator/log/test_restoration.py::test_later_restore_by_release_0_3_0_does_not_lower_the_version`
