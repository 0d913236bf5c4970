# A gateway without `farm.sqlite` drops the uplinks that the broker has queued

Status: fixed

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** A gateway exited on a damaged `farm.sqlite`, and said to move it away and import again. It was restarted between those two steps, as its unit does within 2 s. It then stored 0 of 96 queued uplinks.
- **Cause:** Without sensors, every device counted as unenrolled, so each message was dropped and acknowledged.
- **Fix:** A gateway that has no MQTT sensor acknowledges nothing. After the first import it reconnects, and the broker sends the messages again.
- **What failed first:** Rejected: not connecting until then, which would hide a wrong login, and the ids of the devices, during a first installation.
- **Cost:** The broker's queue grows while no MQTT sensor is enrolled. The first import must list all MQTT sensors, since it ends the wait.
- **Test:** `tests/gateway/mqtt/test_subscriber.py::test_gateway_without_sensors_leaves_the_uplinks_with_the_broker`
