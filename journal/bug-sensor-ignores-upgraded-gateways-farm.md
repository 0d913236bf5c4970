# `sensor run` reads another farm's file although its gateway has been upgraded

Status: fixed

- **Found by:** the independent test of the fix for [a file of another farm](bug-file-has-only-another-farm.md).
- **Symptom:** The sensor started under a gateway of 0.3.0, which was then upgraded. Its file was replaced by another farm's, and the gateway stored all five rows.
- **Cause:** The first gateway's 4.04 counted for all gateways, until the sensor restarted.
- **Fix:** It counts only for that gateway, until it next rekeys.
- **What failed first:** Nothing.
- **Cost:** One small exchange per restart of an earlier gateway. The check-in that reveals the restart still has the file's rows.
- **Test:** `tests/sensor/test_device.py::test_sensor_asks_for_the_farm_again_after_the_upgrade_of_its_gateway`
