# After a Reset for a cancelled request, the Python sensor sends nothing more to that gateway

Status: fixed

- **Found by:** `sensor check`, while it answered abandoned check-ins with a Reset.
- **Symptom:** over UDP, aiocoap logged a `TypeError`, and the next request to that address raised an `AssertionError` without being sent.
- **Cause:** aiocoap 0.4.18 keeps retransmitting a cancelled request. On a Reset, `MessageManager._remove_exchange` removes the exchange and calls `Pipe.add_exception`.
  An ended pipe logs that with the keyword `exception`, which `logging` refuses. So `_continue_backlog` never runs, and the address keeps a backlog without an exchange, which `send_message` asserts against.
- **Fix:** `SensorTransport` [removes an ended request from aiocoap's message layer](bug-cancelled-request-is-sent-later.md), so a Reset matches nothing. At first it made the request's pipe ignore exceptions. A Reset for a pending request still fails it at once.
- **What failed first:** nothing.
- **Cost:** one more private member of aiocoap is used.
- **Test:** `tests/sensor/test_transport.py::test_request_is_sent_after_a_reset_of_the_previous_one`
