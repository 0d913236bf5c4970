# After the loss of `farm.sqlite`, a moved sensor inherits its former plot's readings

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes, a sensor was retired and imported on another plot. After the documented recovery, that plot had a risk from the former plot's readings.
- **Cause:** Only `farm.sqlite` had the [times that divide an id's readings](sensor-placements.md), and no import can recreate them.
- **Fix:** Each change also writes `retirements.json`, from which an import of sensors fills an empty table.
- **What failed first:** Rejected: the sensor directory's `.retired` files, which have no time and only an id's last device.
- **Cost:** One more file. It lacks the digests of the retired keys, so after the loss `gateway install --replace-sensors` no longer recognizes a bundle with such a key, as on a replacement.
- **Test:** `tests/gateway/store/test_farm_store.py::test_first_import_after_the_loss_of_the_file_restores_the_retirements`
