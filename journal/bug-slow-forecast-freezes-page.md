# The open forecast page never refreshes while the trainer hangs on six plots

Status: fixed

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** On real processes, with Chromium, the page kept its old values for 200 s, also for the healthy plot, and said that the gateway did not answer.
- **Cause:** The page aborted each request after 55 s. A forecast may spend over 60 s on failures, and a request waits for [up to two](bug-forecast-requests-queue.md).
- **Fix:** The timeout is 295 s. Requests can now overlap, so the page ignores a response that arrives after that of a later request.
- **What failed first:** Rejected: one request at a time, since one that is lost would delay the next by its timeout.
- **Cost:** Up to five connections per page. With responses that take over 30 s, the notice still appears between them, 90 s after the request.
- **Test:** `tests/gateway/forecast/test_page.py::test_page_outlasts_a_stopped_gateway_and_refreshes_when_it_returns`
