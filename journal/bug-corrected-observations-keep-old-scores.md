# Corrected or deleted observations kept their scores

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** 20 results had 40 scores after a corrected zone, and all outlived the deletion.
- **Cause:** Nothing removed a score, and the gateway never declared that it had none left.
- **Fix:** Each change of the observations removes the scores without one, in the same transaction. An empty set of scores is declared.
- **What failed first:** Nothing.
- **Cost:** A moved result is scored again with the version of that time, as a corrected value is.
- **Test:** `tests/gateway/jobs/test_scoring.py::test_scores_follow_a_corrected_zone_and_end_with_a_deletion`
