# `sensor run` reads another farm's sensor with the same id, if its file has only that farm after the import

Status: fixed

- **Found by:** the fix for [a file that gains a farm](bug-file-gains-farm-after-import.md).
- **Symptom:** After the import, the file of `north` is replaced by one whose rows all have `south`. A sensor without `farm_id` reads those with its id.
- **Cause:** The sensor does not know its farm, and the file shows no conflict.
- **Fix:** If its file names a farm, a sensor without `farm_id` asks the new resource `/v1/farm` before its check-in, once per start. Until the answer, and while the file names another farm, it has no readings. The gateway answers without its backhaul.
- **What failed first:** Rejected on paper:
  - Always writing the key, which sensors of earlier releases refuse.
  - A further element in the check-in's reply. Firmware that follows the published CDDL refuses it, and the first check-in already carries readings.
  - Remembering the file's first farm, which may be the wrong one.
- **Cost:** One small exchange per start of such a sensor. A file whose `farm_id` is another name for the sensor's own farm now needs that name in the configuration. A gateway of an earlier release answers 4.04, and the file is then read as before, [until its upgrade](bug-sensor-ignores-upgraded-gateways-farm.md).
- **Test:** `tests/deployment/sensors/test_shared_readings.py::test_file_that_is_replaced_by_that_of_another_farm_is_not_read`, `tests/sensor/test_device.py::test_file_is_sent_unless_the_gateway_names_another_farm`
