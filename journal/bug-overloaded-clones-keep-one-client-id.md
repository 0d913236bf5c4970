# A gateway and its clone keep closing each other's connection while they are overloaded

Status: open

- **Found by:** the rerun of [the fix for overloaded clones](bug-overloaded-clones-divide-uplinks.md).
- **Symptom:** With SIGSTOP for 92% or 97% of the time and 150 uplinks a second, one took a new client id only 9 s after the 30 s of overload. Both received the uplinks meanwhile, on their control connections.
- **Cause:** A closure counts as a takeover only in the 6 s after the SUBACK. A backlog delays the SUBACK beyond the closure. A clone that needs over 6 s to reconnect is not counted either, which only the test shows.
- **Fix:** None yet. Left to try: count a closure if the session skipped an uplink that the control connection received.
- **What failed first:** Two changes were rejected without a run. Counting closures ahead of the SUBACK could abandon a backlog. A longer interval would take more bad links for clones.
- **Cost:** None.
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_clone_that_reconnects_slowly_is_recognized`
