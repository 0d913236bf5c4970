# Two running copies of a gateway answer one request of a libcoap sensor with the same key and nonce

Status: fixed

- **Found by:** reading ([OSCORE across restarts](oscore-restarts.md)). The first test below reproduced it.
- **Symptom:** a request that reached both copies was executed twice, and both responses used its nonce.
- **Cause:** a gateway resumes the keys of an earlier start (RFC 8613, appendix B.1.2), and cannot know that their other holder still runs.
- **Fix:** a process executes only consecutive sequence numbers, starting at a request with its own nonce or Echo value. It challenges a request after a gap, and one with another Echo value.
  If two such ranges overlapped, one would contain the other's start, which has the other's Echo value. This assumes that a sensor does not answer one copy's Echo challenge before its negotiation with the other has ended.
  libcoap 4.3.5 changed copies before each of three requests, over UDP and TCP and with block-wise transfers, and repeated no nonce.
- **What failed first:**
  - Built and undone: a resumed context put its Echo value into every response, and each process refused requests with another's value. The test passed, and libcoap 4.3.5 repeated the value,
    also in block-wise transfers. But its session did not survive a second restart: `coap_retransmit_oscore_pdu` inserts an Echo option, and does not replace the old one.
  - Not built: the gateway's own sequence numbers from a random 39-bit start in every response. By calculation, a context with 100 restarts and 350,000 responses would repeat a nonce with a probability of
    about 6 × 10^-5, against 10^-7, and without any copy.
- **Cost:** one more exchange after a request that never reached the gateway: an Echo challenge for libcoap, and a rekeying for the reference sensor.
- **Test:** `tests/gateway/coap/test_authentication.py::test_two_copies_of_a_gateway_share_no_nonce_and_execute_no_request_twice`, `tests/gateway/coap/test_copies.py::test_copies_execute_each_request_once_despite_losses_and_replays`
