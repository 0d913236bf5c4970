# An operator's call fails beside one frozen replica if the others need over 3 s

Status: fixed

- **Found by:** the independent test of the core, from the stated cost of [an earlier fix](bug-operator-client-exceeds-timeout.md).
- **Symptom:** Each connection of the operator took 4 s, and the second of three replicas was frozen. The call raised `UnavailableError`. With no frozen replica it took 7 s.
- **Cause:** The client cancelled its first attempt after 3 s. The frozen replica then took 6 s, which left 3 s for the last.
- **Fix:** Attempts start at the same times, but an earlier one goes on until the deadline, and the first reply counts.
- **What failed first:** Nothing. Other shares of the timeout were rejected, because each only moves the limit.
- **Cost:** If the headers of a large reply take over 3 s, two copies of it can share the link.
- **Test:** `tests/client/test_operator_timeouts.py::test_slow_reply_within_the_timeout_is_accepted`
