# After an upgrade, `audit` reports a cell's job that was within its budget under 0.3.0

Status: fixed

- **Found by:** the independent test of the fixes to cells and to the operator's tools.
- **Symptom:** On real processes of 0.3.0, a cell's gauge recovered from a dip and the cell got a job. That release's audit passed; after the upgrade, the same log had a budget violation.
- **Cause:** The log stores reports, and the audit computed the allowances from them by this release's stricter rules, such as [the filter of spikes](bug-gauge-spike-erases-cell-count.md).
- **Fix:** In a segment of an earlier release, a cell's job is checked against its recorded charge.
- **What failed first:** Nothing.
- **Cost:** The audit does not check the allowances in rounds from before the upgrade.
- **Test:** `tests/audit/test_auditor.py::test_cell_job_of_an_earlier_release_must_fit_the_charge_but_not_this_releases_allowance`
