# A frame that the network server reports with two times is stored twice

Status: fixed

- **Found by:** a review of the code and the documents.
- **Symptom:** Reproduced in both formats: two readings, 3 s apart.
- **Cause:** A reading's only key was its time of reception.
- **Fix:** A frame with the counter and the fields of one of its sensor's last 8 gets that one's time, unless a reset could explain it. A reset device needs at least a second per frame to reach that counter again, so that is the limit, between a minute and an hour. The frames are written in the readings' transaction.
- **What failed first:** The first fix kept the frames in memory, for a minute, and so missed a later repetition and one across a restart. A comparison without a limit was rejected: it would lose a real reading after a reset.
- **Cost:** One more table in `readings.sqlite`, with 96 bytes of frames per sensor.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_frame_that_is_reported_with_two_times_is_stored_once`, `tests/gateway/mqtt/test_attribution.py::test_frame_that_is_repeated_after_a_restart_is_stored_once`
