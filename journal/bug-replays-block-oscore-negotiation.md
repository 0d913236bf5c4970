# Replayed requests keep a sensor from negotiating its OSCORE keys

Status: fixed

- **Found by:** a comparison with RFC 8613, appendix B.2 ([library assumptions](library-assumptions.md)).
- **Symptom:** after four replays of any recorded first request, the sensor's second request was challenged again, and failed.
- **Cause:** the gateway remembered only its last four nonces per sensor.
- **Fix:** the pending nonces are consecutive numbers from a random 64-bit start, which is drawn again when one is used. Any number of them fits two integers.
- **What failed first:** nothing. The appendix's nonce with a MAC was rejected, since 8 bytes leave too few random bits.
- **Cost:** none measured. Replays can still use up a start's three Echo challenges; libcoap firmware then opens a new session, as the protocol page requires.
- **Test:** `tests/gateway/coap/test_authentication.py::test_replayed_first_requests_do_not_interrupt_a_negotiation`
