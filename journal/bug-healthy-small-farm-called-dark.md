# With no fault, `rounds --round` said that a small farm went dark

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** In 2 of 5 rounds, which closed before both of a farm's sensors had woken.
- **Cause:** Once the farms that were heard were complete, any absent farm counted as silent.
- **Fix:** A farm of under five sensors counts as silent only if none was heard in two rounds, or in one that stayed open well beyond the others' wakes.
- **What failed first:** Nothing.
- **Cost:** The first round of such a farm's outage names no cause if it closes early.
- **Test:** `tests/archive/test_rounds.py::test_small_farm_that_wakes_after_an_early_close_has_not_gone_dark`
