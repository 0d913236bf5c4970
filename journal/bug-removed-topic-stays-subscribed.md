# A topic that is removed from `mqtt.topics` is still stored

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** Another application's device was stored as an enrolled sensor.
- **Cause:** The persistent session kept the subscription, and no message's topic was checked.
- **Fix:** A message outside `mqtt.topics` is dropped, and the earlier filters that match it are unsubscribed. `mqtt.json` lists them.
- **Cost:** A filter other than the defaults that was removed under an earlier release is unknown. Its messages are dropped, but still delivered.
- **Test:** `tests/gateway/mqtt/test_session.py::test_removed_topic_is_neither_stored_nor_left_subscribed`
