# libcoap gets only the first 60 KiB of a slice over TCP

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** libcoap reported the first 61,440 bytes as the whole reply.
- **Cause:** Since [an earlier fix](bug-libcoap-fails-over-tcp.md), the gateway announces no BERT, so libcoap ignores such a Block2 option. But the gateway still sent one.
- **Fix:** A reply of several blocks has BERT blocks only on request. The reference sensor asks for them from the second block on.
- **Cost:** On TCP, a reference sensor of an earlier release fetches a slice that exceeds one message in blocks of 1,024 bytes, as on UDP.
- **Test:** `tests/gateway/coap/test_blockwise.py::test_large_reply_on_tcp_has_bert_blocks_only_after_a_request_for_one`
