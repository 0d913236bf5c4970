# After a full disk, the gateway acknowledges uplinks that it has dropped

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** 452 of 2,500 acknowledged uplinks were lost.
- **Cause:** A failed write cut each sensor's queue to 2,048 rows, and the next successful one acknowledged every message.
- **Fix:** The store counts such cuts. After one, the subscriber acknowledges nothing and reconnects, so that the broker delivers the messages again.
- **What failed first:** Keeping every unacknowledged row was rejected, because memory would have no bound.
- **Cost:** One reconnection and a second delivery.
- **Test:** `tests/gateway/mqtt/test_session.py::test_uplinks_that_a_full_disk_pushed_out_of_memory_are_delivered_again`
