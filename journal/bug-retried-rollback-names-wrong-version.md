# A retried rollback names a version that does not have the old weights

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** the command named version 4, a training round's, instead of 3.
- **Cause:** it printed the newest version in the reply to its retry.
- **Fix:** the reply has `rollback_version`.
- **Test:** `tests/coordinator/api/test_delayed_commands.py::test_retried_rollback_names_its_own_version`
