# If a farm's second gateway gets an observation rounds after the first, its reported loss is that of a version that may have trained on it

Status: fixed

- **Found by:** a review of the fix for [a replacement](bug-replacement-scores-trained-observations.md).
- **Symptom:** The second gateway scored with version 900 what the first had had since version 500. The forecast is not affected.
- **Cause:** A gateway knows only its own imports.
- **Fix:** The file beside the label key lists the version at each observation's first import. A gateway that imports it at a later version does not score it.
- **What failed first:** Rejected: fetching the version of the observation's time, which gateways may not do; and asking the coordinator, which must not learn of observations.
- **Cost:** Fewer scores on such farms. Like the key, it needs all imports to use one directory.
- **Test:** `tests/gateway/jobs/test_own_rows.py::test_observation_that_another_gateway_had_earlier_is_not_scored_with_a_later_version`
