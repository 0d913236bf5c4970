# After a snapshot of a gateway's whole disk is restored, a JSON client that states no `min_version` can get an older forecast version

Status: no fix possible

- **Found by:** a review of the fix for [an old disk](bug-old-disk-lowers-offline-forecast-version.md).
- **Symptom:** Without the backhaul, `/forecast.json` had `model_version` 1 after 2. A copy of a data directory from before 0.4.0 has the same effect.
- **Cause:** The snapshot has every byte and inode that the disk had. The earlier release's copy equals a directory that has just been upgraded.
- **Fix:** None. A gateway that was switched off at version 1, and one whose snapshot of that moment is restored after version 2, have the same disk and get the same request. The first must answer, because the forecast is promised across a restart without the backhaul. Only the client knows the difference. The page states its version by itself, and jobs never use that version.
- **Cost:** None.
- **Test:** `tests/gateway/forecast/test_restored_directory.py::test_snapshot_serves_no_older_version_to_a_client_that_states_none`
