# Three broker restarts during a full disk lose the broker's queue

Status: fixed

- **Found by:** the independent test of the gateway.
- **Symptom:** The gateway logged `mqtt_client_id_changed` without a clone, and 180 of 200 uplinks were never stored.
- **Cause:** The task that opens the control connection was waiting for a write. A control connection that did not exist counted as one that stayed up.
- **Fix:** After the first, a closure counts only while the control connection is subscribed. The count starts again if the broker sent queued messages ahead of its SUBACK.
  The new id is kept only if the control connection is still up when the new session has its subscription. So a link whose resets look like a clone abandons no backlog either.
- **What failed first:** A proxy that closed each connection at random caused no change of id in 120 s, so only a unit test shows that form.
- **Cost:** Two clones that start on a backlog divide it before they separate.
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_queue_outlasts_broker_restarts_during_a_full_disk`, `tests/gateway/mqtt/test_takeover.py::test_client_id_changes_only_if_the_control_client_covers_the_session`
