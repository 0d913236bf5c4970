# A retired or silent sensor heads `fleet batteries` as "steady"

Status: fixed

- **Found by:** the independent test in a browser.
- **Symptom:** nothing marked its values as old.
- **Cause:** the list ignored when a sensor was last heard, and the cluster does not learn of retirements.
- **Fix:** the new column `is_silent` follows the rule of `explain`. A silent sensor follows the others with the same `days_left`. The dashboard and `explain` say that the values are from its last report.
- **What failed first:** we rejected listing all silent sensors last, which would hide those whose battery has just run out, and a new `state`, which clients of 0.3.0 cannot decode.
- **Cost:** one more JSON key and CSV column.
- **Test:** `tests/coordinator/state/test_explanations.py::test_silent_sensor_is_marked_and_follows_the_steady_batteries`
