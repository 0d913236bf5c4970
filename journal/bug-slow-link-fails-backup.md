# Over a slow link, `cluster backup`, `model export` and `model rollback` always fail

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** With the default 2 MiB model and 1 Mbit/s between the workstation and a pilot, each of them ended with "no replica answered". A larger model needed a faster link in proportion.
- **Cause:** `OperatorClient` limited the time for a whole response body to at most `timeout_s`, and each attempt started from the first byte.
- **Fix:** A body times out only if none of it arrives for `timeout_s`.
- **What failed first:** Nothing. A minimum rate was rejected, because a replica that freezes in a large body would then hold the client for hours.
- **Cost:** A client stays with a replica that sends slowly, even if another is faster.
- **Test:** `tests/client/test_operator_timeouts.py::test_body_that_keeps_arriving_has_no_time_limit`
