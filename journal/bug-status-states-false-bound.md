# `status` states a bound on the updates that the round then exceeds

Status: fixed

- **Found by:** the independent test in a browser.
- **Symptom:** "At most 18 updates can arrive" in rounds that published 26, with half of the gateways off.
- **Cause:** the number is the planners' forecast. It omits gateways that seem to be down, and a head's forecast lags behind its counts.
- **Fix:** the warning calls it an estimate and states its condition, and is dropped once the saved updates exceed it.
- **What failed first:** we did not reproduce the low forecast itself: in 60 simulated fleets with one partition and half of the gateways off, none of 262 published rounds had the warning. The test sets the forecast.
- **Cost:** none measured.
- **Test:** `tests/coordinator/state/test_explanations.py::test_forecast_is_stated_as_an_estimate_and_only_until_the_updates_exceed_it`
