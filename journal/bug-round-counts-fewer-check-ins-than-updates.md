# A published round records 0 check-ins beside 86 updates

Status: fixed

- **Found by:** the independent tests on real processes.
- **Symptom:** `check_in_count=0` in `rounds --json`.
- **Cause:** the updates of offers can close a round before the reports with their check-ins arrive, and the close freezes the counts.
- **Fix:** a sensor whose job has started counts as checked in.
- **What failed first:** nothing.
- **Cost:** one more pass over two ledger columns per commit; not measured.
- **Test:** `tests/coordinator/state/test_explanations.py::test_update_that_precedes_its_report_counts_as_one_check_in`
