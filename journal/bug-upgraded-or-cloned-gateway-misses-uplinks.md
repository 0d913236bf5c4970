# A clone of a gateway takes uplinks that the original then misses

Status: open

- **Found by:** a review of the code and the documents.
- **Symptom:** Two forms were reproduced. An upgraded or cloned gateway that lost `mqtt.json` took another client id. A clone that runs while the original is disconnected consumes their shared queue.
- **Cause:** The id had one copy. A clone has the same disk as a moved gateway, which must keep its session, so only a conflict shows it.
- **Fix:** The first form is fixed (`bug-mqtt-json-missing-loses-queue.md`). The second is open. What is left is to let the cluster, which sees both machines, assign the id; that would not cover a clone without a backhaul.
- **What failed first:** Deriving the id from the machine was considered and not built: a disk in a replacement machine would lose the queue, as the random id did (`mqtt-sensors.md`).
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_session.py::test_clone_leaves_the_queue_of_a_stopped_gateway`
