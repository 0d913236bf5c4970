# If a farm's second gateway gets an observation rounds after the first, its reported loss is that of a version that may have trained on it

Status: open

- **Found by:** a review of the fix for [a replacement](bug-replacement-scores-trained-observations.md).
- **Symptom:** The second gateway scored with version 900 what the first had had since version 500. The forecast is not affected.
- **Cause:** A gateway knows only its own imports.
- **Fix:** None yet. Importing on all gateways within one round avoids it. Left to try: score with the version that was current at the observation's time, which the gateway would have to fetch again.
- **Cost:** None.
- **Test:** `tests/gateway/jobs/test_own_rows.py::test_observation_that_another_gateway_had_earlier_is_not_scored_with_a_later_version`
