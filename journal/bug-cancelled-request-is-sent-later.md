# The Python sensor sends a cancelled request later, and its next request waits behind one

Status: fixed

- **Found by:** reading aiocoap for the cause of one failure of `sensor check` on a busy machine: "a request came after 0.5 s, expected at least 1 s".
  A queued request that has been cancelled, followed at once by its successor, gives that finding. The failed run kept no datagrams, so this is not proven to be its cause.
- **Symptom:** over UDP, after a check-in had moved on from a silent gateway, the next request to that gateway was not sent until the old one's next retransmission was acknowledged,
  up to 48 s later. If that request timed out too, it was still sent afterwards, so the gateway acted on a check-in whose reply nobody awaited.
- **Cause:** aiocoap 0.4.18 has one unacknowledged request per address, and queues the others. Cancelling a request removes it from neither.
- **Fix:** `SensorTransport` removes an ended request from both.
- **What failed first:** nothing.
- **Cost:** three private members of aiocoap are used instead of one.
- **Test:** `tests/sensor/test_transport.py::test_cancelled_datagram_requests_are_not_sent_later_and_do_not_block_the_next_one`

A stall of over a second, while a lost datagram awaits its retransmission, also makes a sensor with two gateways move on, which the check then reports.
So the tests run the scenario `gateways` with two gateways, and the others with one.
