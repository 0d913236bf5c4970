# On a busy broker, a gateway and its clone each lose half of the uplinks

Status: fixed

- **Found by:** the independent test of [the fix for abandoned queues](bug-full-disk-abandons-broker-queue.md).
- **Symptom:** At 150 uplinks a second, the original lacked 2,786 of 6,000, and neither took a new id. With release 0.3.0 it lacked 2.
- **Cause:** Each takeover left an uplink unacknowledged, which the next connection took for a backlog. That reset the count of takeovers to 0, so no control connection stayed open.
- **Fix:** A backlog resets the count to 1. The id still does not change, but the control connection receives the new uplinks. The original then lacked 3.
- **Cost:** At that rate, the two still did not separate within 40 s, until [a later fix](bug-busy-clones-keep-one-client-id.md).
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_control_client_runs_while_a_backlog_delays_the_change_of_id`
