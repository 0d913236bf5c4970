# A cancelled request closes a sensor's TCP connection, and a dead connection is used for ever

Status: fixed

- **Found by:** the log of fault seed 31052, and a rare failure of the schedule `one_replica_and_real_devices`.
- **Symptom:** aiocoap logged `InvalidStateError` as a "Fatal error on transport". After a gateway's kill, sensors never checked in again.
- **Cause:** both are in the reference sensor's transport, not in the harness.
  1. aiocoap notices the cancellation of a response's future in the event loop's next iteration. A response that arrives before then sets the result
     of a cancelled future. The exception closes the connection, and fails the requests of all sensors that share it.
  2. aiocoap evicts a connection from its pool when it is lost, but adds it only after `create_connection` has returned. One that is lost in between stays
     in the pool. Under uvloop each write to it fails at once, and the transport replaced a connection only after a timeout. Under asyncio the write is dropped, which costs 93 s.
- **Fix:** `SensorTransport` cancels the future and ends aiocoap's exchange in one step. It retires a connection after any failed request, and one that is already closing.
- **What failed first:** the guess that the gateway's listener also gets no peer name from a connection that is reset before it is accepted. A test of that passed: asyncio takes the name from `accept`.
- **Cost:** one more private member of aiocoap is used. Under uvloop, aiocoap still logs a `TypeError` for a connection that is reset as it opens.
- **Test:** `tests/sensor/test_transport.py::test_response_that_arrives_as_its_request_is_cancelled_raises_no_error`, `tests/sensor/test_transport.py::test_connection_that_is_lost_before_it_is_pooled_is_replaced`
