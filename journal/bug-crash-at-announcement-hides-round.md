# `rounds --round` blamed a restore for a round that no owner had opened

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** A pilot crashed just after an announcement, and returned after the deadline. The command exited with code 2.
- **Cause:** An owner logs a round only while it is open, and the reader refused a round without a log.
- **Fix:** Such a round is explained from the state before it, and the coordinator is named as its cause.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/archive/test_unopened_round.py::test_round_that_no_owner_opened_is_explained`
