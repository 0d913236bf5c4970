# `doctor` makes a broker discard the gateway's queue

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** With Mosquitto's `use_username_as_clientid`, 0 of 48 queued uplinks arrived.
- **Cause:** `doctor` requested a clean session, and the broker gave it the gateway's id. The gateway's own control connection did the same.
- **Fix:** Both first connect without that flag. If the broker has a session for them, they acknowledge nothing. Otherwise they reconnect with a clean one, which leaves nothing behind.
- **Cost:** One more connection. On such a broker, `doctor` still disconnects a running gateway briefly.
- **Test:** `tests/gateway/mqtt/test_session.py::test_doctor_leaves_the_queue_and_no_session_of_its_own`
