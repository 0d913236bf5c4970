# Forecast requests queue without bound behind a trainer that hangs on one plot

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes, a client with a timeout of 2 s asked ten times. The next request got no answer in 60 s, also for the healthy plot.
- **Cause:** Each request, even an abandoned one, ran its own computation in turn, and each waited 10 s for the hanging plot.
- **Fix:** A request takes any forecast that began after its arrival and meets its `min_version`. So it waits for at most two that call the trainer.
- **What failed first:** Rejected: sharing the running computation, which can precede an import that the client has completed.
- **Cost:** None.
- **Test:** `tests/gateway/forecast/test_failures.py::test_waiting_requests_share_one_forecast`
