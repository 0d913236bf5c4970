# One flipped bit of `model-forecast.bin` lets a rejected version into the forecast

Status: fixed

- **Found by:** flipping a bit in each of a stopped gateway's model files.
- **Symptom:** The forecast went from version 2 to one that its check had rejected, with a risk of 0.73 on a healthy plot.
- **Cause:** A damaged file counted as a gateway's first start, which takes the newest version unchecked.
- **Fix:** `model-forecast-copy.bin` is written first, and read if the other is damaged.
- **What failed first:** Falling back to `model-reference.bin` was rejected: it can be older than the served version.
- **Cost:** One more synced file per served version.
- **Test:** `tests/gateway/forecast/test_restored_directory.py::test_flipped_bit_lets_no_older_or_worse_version_into_the_forecast`
