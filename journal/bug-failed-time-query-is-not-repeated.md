# After one failed query for the time, a gateway keeps its wrong clock for hours

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** A risk that was two days old had an `age_s` of 120.
- **Cause:** A sample without a majority was dropped, and only the next declaration brought another.
- **Fix:** The query is repeated, after a delay that grows by 2 s up to 60 s.
- **Cost:** One request a minute to each replica, for as long as no majority agrees.
- **Test:** `tests/gateway/test_wall_clock.py::test_query_without_a_majority_is_repeated`
