# A hygrometer that is stuck above 97% is not found

Status: open

- **Found by:** the [measurements of faulty sensors](faulty-sensors.md).
- **Symptom:** Thirty days at 99% give no fault, and count as wet.
- **Cause:** Values above the saturation are exempt, as documented, because fog gave 41 hours at 100% in real weather.
- **Fix:** None yet. Left to try: a longer span for saturated values, which needs more than one station's year to choose, or a comparison with the farm's other sensors.
- **Test:** `tests/learning/test_model_limits.py::test_month_of_one_saturated_value_is_a_fault`
