# A sensor with a new observation gets no priority if its job would end after the round's target

Status: open

- **Found by:** the independent check of the promises on real processes, in two runs with rounds that close in about a second. An earlier run passed.
- **Symptom:** In one of three imports, the job came in the fourth round after it instead of within three. In one of those runs every sensor got a job within 100 rounds, but none with the reason of fairness.
- **Cause:** Not established for the real runs. In the planner alone, a job of 20 s beside others of 10 s gets no priority, although the last round closed after 60 s: it must finish by the target. The planner's reference says so, but promises the first rank without that condition.
- **Fix:** None yet. Giving such a job priority would delay the round, or lose its update.
- **What failed first:** No fix was built.
- **Cost:** None.
- **Test:** `tests/planner/test_fairness.py::test_new_observation_gets_a_job_that_can_finish_before_the_last_close`
