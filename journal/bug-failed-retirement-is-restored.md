# A retirement that failed on a full disk is recorded by the next import

Status: fixed

- **Found by:** the independent test of the last fixes.
- **Symptom:** With 4 to 32 KiB free, the first `FarmStore.remove_sensors` failed. After the next `add_sensors`, the sensor was still enrolled but had a retirement. It did not show through the commands, where the next `sensor import` completed the retirement.
- **Cause:** [`retirements.json`](bug-lost-farm-store-forgets-retirements.md) was written before the commit, and an import fills an empty table from it.
- **Fix:** A second transaction writes the file after the commit.
- **What failed first:** Nothing.
- **Cost:** After a crash between the two, the file lacks the change until the next import of sensors.
- **Test:** `tests/gateway/store/test_farm_store.py::test_retirement_whose_commit_failed_is_not_restored`
