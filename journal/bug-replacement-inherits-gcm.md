# The replacement of a sensor that release 0.3.0 enrolled over TCP gets an algorithm that libcoap lacks

Status: fixed

- **Found by:** the independent test of the gateway.
- **Symptom:** The file that `sensor replace` wrote had `algorithm = "A128GCM"`, which [locks out libcoap](bug-libcoap-fails-over-tcp.md).
- **Cause:** The command copied that key from the old sensor's file.
- **Fix:** A replacement gets AES-CCM, as every new sensor does.
- **Cost:** For a replacement that supports only A128GCM, set `algorithm` in its file, and run `sensor import` again.
- **Test:** `tests/deployment/sensors/test_enrollment.py::test_replacement_gets_the_algorithm_that_libcoap_supports`
