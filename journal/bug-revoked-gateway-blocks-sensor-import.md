# A 17th gateway that replaces a revoked one cannot get the farm's sensors

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The import said that the sensor already had 16 gateways.
- **Cause:** A sensor's file kept every address that it ever had.
- **Fix:** Past the limit, `sensor import --cluster` drops the revoked gateways' addresses. With `--config`, the command knows of no revocation.
- **Cost:** None.
- **Test:** `tests/deployment/test_rollout.py::test_revoked_gateway_makes_room_in_the_sensors_files`
