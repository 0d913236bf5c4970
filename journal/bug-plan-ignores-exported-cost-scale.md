# `plan` ignores the `cost_scale` that `fleet export` writes

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** a job of 6.0 J was priced at 2.03 J.
- **Cause:** `plan` used a new ledger, whose scales are 1.
- **Fix:** it starts that ledger with the file's scales.
- **Test:** `tests/planner/test_reachability.py::test_plan_prices_jobs_with_the_cost_scale`
