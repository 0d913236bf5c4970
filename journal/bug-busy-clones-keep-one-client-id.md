# On a busy broker, a gateway and its clone keep closing each other's connection

Status: fixed

- **Found by:** the rerun of [an earlier fix](bug-busy-clones-divide-uplinks.md).
- **Symptom:** At 150 uplinks a second, each subscribed over 45 times. They separated only 5 s after the 40 s of load had ended.
- **Cause:** Every connection began with queued uplinks, and a session with a backlog is never abandoned.
- **Fix:** An uplink that the control connection has received too is no backlog. At that rate the two separated after 5 s, and lacked 0 and 2 of 3,750 uplinks, both of the first second. [Later runs on an overloaded machine](bug-overloaded-clones-divide-uplinks.md) were worse.
- **Cost:** Up to 100,000 hashes in memory.
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_uplinks_that_the_control_client_received_are_no_backlog`
