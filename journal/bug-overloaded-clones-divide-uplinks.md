# On an overloaded machine, a gateway and its clone still divide the uplinks of a busy broker

Status: fixed

- **Found by:** the independent test of [the fix for busy clones](bug-busy-clones-keep-one-client-id.md).
- **Symptom:** Three runs sent 6,000 uplinks in 40 s, on two cores with a load average of up to 8. The original lacked 0, 181 and 2,342.
  With SIGSTOP for 92% and 97% of every 200 ms, it lacked 1,091 and 2,800 of 4,500 uplinks, and the clone 1,765 and 742. No uplink was missing from both.
- **Cause:** Queued uplinks precede the SUBACK, and a slow gateway lost its connection before it had read that far. Such a closure reset the count of takeovers, which ended the control connection.
  The broker's log showed a takeover every 1 to 3 s, no control connection for up to 26 s, and no dropped message.
- **Fix:** Every closure by the broker opens the control connection. It ends on a fault of its own, or once a subscription has lasted 60 s and it has caught up with the session or been idle as long.
  It joins no `$share` group, where it would take uplinks from the session. In the same two runs, the original then lacked 0 and 0, and the clone 0 and 1, of the first second.
  The rule for a new id was unchanged, so [the two separated only after the overload](bug-overloaded-clones-keep-one-client-id.md).
  A fault of the control connection now also wakes the task that stops it. With `use_username_as_clientid` and no uplinks, a gateway's two connections had closed each other every second.
- **What failed first:** The first guess was takeovers after more than 6 s, which no run showed. A delay of 700 ms in each fsync did not reproduce the bug.
- **Cost:** After the broker closes a connection, the gateway receives each uplink twice for a minute or two, and keeps up to 100,000 more hashes in memory.
  A proxy closed each connection of a single gateway about every 10 s, on nine equal schedules before and after the fix. No uplink was lost, and the same one schedule changed the id in both.
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_control_client_covers_early_and_late_closures`, `tests/gateway/mqtt/test_takeover.py::test_control_client_runs_until_its_queue_is_delivered`
