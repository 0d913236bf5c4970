# A libcoap session does not survive a gateway's restart if three Echo challenges in a row are lost

Status: no fix possible

- **Found by:** a review of [OSCORE across restarts](oscore-restarts.md).
- **Symptom:** the fourth request gets a new negotiation, which libcoap cannot follow in mid-session. Firmware that follows the protocol page opens a new session at that failure or at the first lost reply, and loses no data.
- **Cause:** the protocol allows two kinds of firmware with a bare ID Context: one that answers only an Echo challenge, and one that answers only a negotiation.
- **Fix:** none. The first kind with lost responses, and the second kind, both send authentic requests without an Echo value, for any count. No response serves both, because their keys differ. So each count ends some session of the first kind, and waiting for ever locks out the second.
- **What failed first:** a review proposed to store which sensors have ever answered an Echo, and to challenge those without limit. It was not built: the first restart stays exposed, and each challenge draws a random nonce under an old key, so replays could then force a repeated one.
- **Cost:** none.
- **Test:** `tests/gateway/coap/test_copies.py::test_context_survives_lost_echo_challenges`
