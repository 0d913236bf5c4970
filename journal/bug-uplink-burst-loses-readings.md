# A burst of 101,000 uplinks, with gateway kills and broker restarts, loses readings

Status: not reproduced

- **Found by:** the independent test of the farm.
- **Symptom:** In one run, 15 to 18% of the readings were missing 25 s after the last uplink.
- **Cause:** Probably a backlog. One repetition sent 101,996 messages in 85 s to one gateway, with 13 broker restarts, 3 gateway restarts and 2 pauses, on two overloaded cores.
  Of 50,854 readings, 38,549 were missing after 31 s, 17,746 after 103 s, and none after 155 s. The broker logged no dropped message.
- **Fix:** None is needed. A broker drops what exceeds its `max_queued_messages`.
- **Cost:** None.
- **Test:** `tests/gateway/mqtt/test_subscriber.py::test_no_uplink_is_lost_to_a_failed_write_or_a_restart_of_either_side`
