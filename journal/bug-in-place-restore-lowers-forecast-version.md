# An old data directory that is copied over the current one lowers the forecast's version

Status: fixed

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** After `cp -a old/. data/` and a start without the backhaul, `/forecast.json` had a lower `model_version`.
- **Cause:** [`forecast.identity`](bug-old-disk-lowers-offline-forecast-version.md) was written once. `cp` keeps the target's inode, so the old content still matched it.
- **Fix:** The file gets a new inode before each new version is served. A copy from before 0.4.0 has no such file, so as with a snapshot, only `min_version` protects a client from it.
- **Cost:** One more synced file replacement per served version and per start.
- **Test:** `tests/gateway/forecast/test_restored_directory.py::test_copy_that_overwrites_the_files_in_place_is_not_served`
