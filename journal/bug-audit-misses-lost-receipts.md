# `audit` passes although a round's receipts are damaged on every replica

Status: fixed

- **Found by:** the independent test of the limits and alerts.
- **Symptom:** On a pilot with a damaged receipts blob, the retry of a saved batch got no answer, and `audit` reported 0 violations. It did report a damaged segment, checkpoint, record and model.
- **Cause:** The replay needs no receipts, so the audit never read them.
- **Fix:** It reads the receipts that each audited round's checkpoint names, which verifies their digest.
- **What failed first:** Nothing.
- **Cost:** One more read per partition and round.
- **Test:** `tests/audit/test_auditor.py::test_lost_receipts_are_reported`
