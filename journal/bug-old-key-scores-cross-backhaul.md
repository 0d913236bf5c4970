# Scores left the farm under a replaced label key

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Two gateways declared sums of the same results under two keys.
- **Cause:** A gateway trusted the stored answer to its key, and sent its scores in the declaration that asked again.
- **Fix:** New scores are sent only after a later declaration has had the key accepted. A change of the key discards them.
- **What failed first:** Asking once per start was rejected: a gateway can miss the successor while it runs without its backhaul.
- **Cost:** One more declaration per change of the scores.
- **Test:** `tests/gateway/jobs/test_scoring.py::test_scores_do_not_leave_under_a_key_that_has_been_replaced_meanwhile`
