# `fleet export` says that no sensor has checked in during the round after a rollback

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** exit code 2 until that round ended.
- **Cause:** the default round was the newest record of any kind.
- **Fix:** it is the newest ended training round. If there is none, or none since a restore, the error says so. `explain --round` names a rollback as such.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/archive/test_reader.py::test_export_during_the_round_after_a_rollback_uses_the_last_training_round`
