# An update whose row in the outbox is damaged stays `received`

Status: fixed

- **Found by:** a review of the gateway's fixes.
- **Symptom:** The sensor got no final state, and the coordinator no report.
- **Cause:** Sealing left the row out, and nothing compared the batch with the request.
- **Fix:** A job that is missing from its batch becomes `unknown`, and is reported as lost.
- **Cost:** None.
- **Test:** `tests/gateway/backhaul/test_delivery.py::test_damaged_update_is_reported_as_lost`
