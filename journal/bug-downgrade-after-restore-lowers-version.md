# Going back to an earlier release after a restore by this one lowers the model version

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** On real processes, a pilot of 0.3.0 was upgraded, restored from a backup, and then taken back by restoring its old backup with 0.3.0. The version fell from 11,549,985 to 1,041. With 0.1.0 it fell too. Without the first restore it rises.
- **Cause:** A restore by this release skips a million numbers per second of the cluster's age. Earlier releases skip two, and read no high-water mark.
- **Fix:** Earlier releases now refuse to restore or run such a replica. Each of them refuses an unknown key in `replica.toml`, so a replica that starts in a cluster that this release has restored adds one, before it answers a client.
  The workstation adds it to its spare bundles, from which added replicas take their settings. The executables of 0.1.0, 0.2.0 and 0.3.0 all refused, and without the first restore all three went back with a higher version.
- **What failed first:** all on paper.

  | option | why not |
  | --- | --- |
  | The former rate, plus the mark | A restore also skips a million beyond the mark, which that clock overtakes only after six days. A lost mark would repeat numbers without any downgrade. |
  | A command that raises the numbers in a copy of the old backup, and removes the key | The earlier release would run above its own clock's term, so its restore of any other old backup would lower the version, and nothing could refuse it. |
  | Add the key in `cluster restore` | It misses replicas that join later, and closes the way back even if this release never starts. |
- **Cost:** There is no way back to an earlier release after a restore by this one. A replica edits its own configuration file once. If it cannot, it logs `downgrade_guard_not_stored`, and the operator must add the key.
  A copy of a bundle from before the restore lacks the key, as does a new cluster directory.
- **Test:** `tests/coordinator/log/test_restoration.py::test_only_a_restore_by_this_release_forbids_a_downgrade`, `tests/deployment/test_repeated_restores.py::test_versions_rise_after_a_restore_under_a_fast_clock`
