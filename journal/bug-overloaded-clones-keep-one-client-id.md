# A gateway and its clone keep closing each other's connection while they are overloaded

Status: fixed

- **Found by:** the rerun of [the fix for overloaded clones](bug-overloaded-clones-divide-uplinks.md).
- **Symptom:** With SIGSTOP for 92% or 97% of the time and 150 uplinks a second, one took a new client id only after the overload. Both received the uplinks meanwhile, on their control connections.
- **Cause:** A closure counted as a takeover only in the 6 s after the SUBACK. A backlog delays the SUBACK beyond the closure. A clone that needs over 6 s to reconnect was not counted either, which only the test showed.
- **Fix:** A gateway also takes a new id once three reconnections have skipped uplinks that its control connection received. That also shows that the session has no older backlog.
  A gap within one connection restarts the count, since the broker then drops uplinks itself. QoS 0, a shared subscription and a session that the broker has not resumed never count.

  | real processes, 75 s of overload, one run each | new id before | new id now |
  | --- | --- | --- |
  | stopped for 92% of the time | after 112 s | after 17 s |
  | stopped for 97% of the time | after 118 s | after 63 s |

  The original lacked no uplink in any run, and the clone only up to 77 of the first 2 s.
  A skip needs the other gateway to acknowledge uplinks, which is rare under such a load. So of three more runs with only 30 s of overload, two separated after it.
  A single gateway kept its id while a proxy closed its session's connection every 7.5 s: at full speed, stopped for 92% of the time, with QoS 0, and with an overflowing broker queue. It stored every uplink in the first two.
- **What failed first:** Two changes were rejected without a run. Counting closures ahead of the SUBACK could abandon a backlog. A longer interval would take more bad links for clones.
- **Cost:** Up to 200,000 more hashes in memory after a closure. A queue that overflows during three reconnections, while the control connection stays up, can look like a clone.
  With Mosquitto, which drops the newest uplinks, that also needs silence between the bursts. In the independent test of this fix, a single gateway took a new id with bursts of 150 and `max_queued_messages 100`, and stored every uplink.
  It kept its id with the guide's 100000, and through nine restarts of the broker, nine crashes and nine half-open connections.
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_slow_clone_is_recognized_by_the_uplinks_that_it_takes`. It replaces a test without any uplinks, whose closures a bad link would also cause.
