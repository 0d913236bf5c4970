# A frame that the network server reports with two times is stored twice

Status: fixed

- **Found by:** a review of the code and the documents.
- **Symptom:** Reproduced in both formats: two readings, 3 s apart.
- **Cause:** A reading's only key was its time of reception.
- **Fix:** A frame with the counter and fields of one within a minute gets that one's time.
- **What failed first:** A comparison without a time limit was rejected: a device that resets uses its counter again, and a real reading would be lost.
- **Cost:** Each sensor's last 8 frames are kept in memory only. A repetition after a minute, or across a restart of the gateway, is still stored twice.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_frame_that_is_reported_with_two_times_is_stored_once`
