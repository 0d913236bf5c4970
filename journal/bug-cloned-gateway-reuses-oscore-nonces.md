# Two running copies of a gateway answer one request of a libcoap sensor with the same key and nonce

Status: open

- **Found by:** reading ([OSCORE across restarts](oscore-restarts.md)). The test below reproduces it.
- **Symptom:** a request that reaches both copies is executed twice, and both responses use its nonce. It needs a sensor with a bare ID Context, as libcoap sends,
  that has itself answered the copy's Echo challenge. The reference sensor negotiates new keys with each copy.
- **Cause:** a gateway resumes the keys of an earlier start (RFC 8613, appendix B.1.2), and cannot know that their other holder still runs.
- **Fix:** none yet. Left to try: never resume, and require firmware to open a new session after each restart of the gateway, which ends the promise that a libcoap session survives one.
- **What failed first:**
  - Built and undone: a resumed context put its Echo value into every response, and each process refused requests with another's value. The test passed, and libcoap 4.3.5 repeated the value,
    also in block-wise transfers. But its session did not survive a second restart: `coap_retransmit_oscore_pdu` inserts an Echo option, and does not replace the old one. That lock-out in plain use is worse.
  - Not built: the gateway's own sequence numbers from a random 39-bit start in every response. By calculation, a context with 100 restarts and 350,000 responses would repeat a nonce with a probability of
    about 6 × 10^-5, against 10^-7 now, and without any copy.
- **Cost:** none.
- **Test:** `tests/gateway/coap/test_authentication.py::test_two_copies_of_a_gateway_share_no_nonce_and_execute_no_request_twice`
