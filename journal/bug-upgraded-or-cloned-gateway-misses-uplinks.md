# Uplinks that a gateway's clone receives while the original is stopped are stored only on the clone

Status: no fix possible

- **Found by:** a review of the code and the documents.
- **Symptom:** Two forms were reproduced. An upgraded or cloned gateway that lost `mqtt.json` took another client id. A clone that runs while the original is disconnected consumes their shared queue.
- **Cause:** The id had one copy. A clone has the same disk as a moved gateway, which must keep its session, so only a conflict shows it.
- **Fix:** The first form is [fixed](bug-mqtt-json-missing-loses-queue.md). In the second, a cloned SD card in the same machine has exactly the inputs of the original after a restart.
  That one must acknowledge, or the broker stops delivering at its in-flight limit. No uplink is lost: the guide says how to add the clone's `readings.sqlite` to the original's.
- **What failed first:** A prototype for clones on other machines held a second session, with an id from the machine. On a default Mosquitto, the original then got 20 of 20 uplinks.
  With `use_username_as_clientid` it got 0, and the broker closed its connections 5 times in 5 s. With a `$share` topic it got 7, and a plain replacement got 10 of its 30 queued uplinks.
  Each replaced machine also leaves a session that fills for ever. An id from the cluster would not cover a clone without a backhaul.
- **Cost:** None.
- **Test:** `tests/gateway/mqtt/test_session.py::test_clone_leaves_the_queue_of_a_stopped_gateway`, `tests/gateway/mqtt/test_session.py::test_readings_of_a_clone_can_be_added_to_the_original`
