# On an overloaded machine, a gateway and its clone still divide the uplinks of a busy broker

Status: open

- **Found by:** the independent test of [the fix for busy clones](bug-busy-clones-keep-one-client-id.md).
- **Symptom:** Three runs sent 6,000 uplinks in 40 s, on two cores with a load average of up to 8. The two separated after 5, 14 and 49 s, and the original lacked 0, 181 and 2,342 shortly afterwards. One run before that fix lacked 513.
- **Cause:** Not confirmed. By reading, a takeover after more than 6 s does not count, and the control connection ends by then. The broker's queue limit and a lagging gateway were not ruled out.
- **Fix:** None yet. Left to try: keep the control connection, and count takeovers, for a minute.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/gateway/mqtt/test_takeover.py::test_clone_that_reconnects_slowly_is_recognized`
