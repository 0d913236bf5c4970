# libcoap is locked out over TCP, or cannot upload more than 64 KiB

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** a sensor imported with a `coap+tcp` URI got 4.00 for every request. Another could not send its first offload: "PDU could not be encrypted".
- **Cause:** `sensor import` chose A128GCM for TCP, which libcoap lacks. The gateway announced messages of 1 MiB, and AES-CCM encrypts at most 65,535 bytes. The libcoap test hid that with `-b1024`.
- **Fix:** every new sensor gets AES-CCM. The gateway announces 62 KiB and no BERT, and accepts what it accepted before. The libcoap test has no `-b1024`, and passes with 4.3.5.
- **What failed first:** 62 KiB with BERT. libcoap resent the first block of a negotiation without its payload, and continued at block 61.
- **Cost:** libcoap uploads over TCP in blocks of 1,024 bytes, and a newly imported reference sensor in blocks of 60 KiB instead of 512. An enrolled sensor keeps its algorithm.
- **Test:** `tests/gateway/coap/test_limits.py::test_gateway_announces_no_bert_and_a_message_size_that_aes_ccm_can_encrypt`, `tests/deployment/sensors/test_enrollment.py::test_sensor_on_tcp_gets_the_algorithm_that_libcoap_supports`
