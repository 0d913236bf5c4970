# One sensor's id makes `plan` and `simulate` refuse the whole export

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** Both refused the file for a zero-width space.
- **Cause:** The coordinator accepted ids that the CSV reader refuses.
- **Fix:** [Such ids are rejected](bug-csv-carriage-return-formula.md). The export escapes a stored one, and gives a suffix to each that would be blank, too long, a rounded number or a duplicate.
- **Cost:** None measured.
- **Test:** `tests/archive/test_exported_ids.py::test_plan_reads_any_id_that_a_gateway_has_stored`
