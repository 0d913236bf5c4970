# A hygrometer that was stuck above 97% was not found

Status: fixed

- **Found by:** the [measurements of faulty sensors](faulty-sensors.md).
- **Symptom:** Thirty days at 99% gave no fault, and counted as wet.
- **Cause:** Values above the saturation were exempt for any time, because fog gave 41 hours at 100% in real weather.
- **Fix:** One saturated humidity counts as stuck after 14 days (`ChannelRange.max_saturated_s`). That is eight times the longest run of the one station's year that we have. A custom channel stays exempt unless it states a limit.
- **What failed first:** Comparing with the farm's other sensors was rejected: a hollow has fog when the ridge has none, and a farm may have one sensor.
- **Cost:** A sensor with a saturated run of over a day is screened on 14 more days of rows. A real run of 14 days would be excluded.
- **Test:** `tests/gateway/forecast/test_saturation.py::test_forecast_excludes_a_sensor_after_two_saturated_weeks`
