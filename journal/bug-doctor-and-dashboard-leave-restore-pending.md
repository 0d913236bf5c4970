# `doctor` passes a restored cluster that serves no gateway, and the dashboard stays empty

Status: fixed

- **Found by:** an independent reading of the code; reproduced on a real pilot. No release had it.
- **Symptom:** `doctor` only warned, with the fix "repeat the command". The guide says that any command in the cluster directory completes a restore.
- **Cause:** both open their own client, and so missed the step that the other commands share.
- **Fix:** both complete the restore, the dashboard only at its start. Where `doctor` cannot, its check `restore` fails and names the command.
- **Test:** `tests/deployment/test_repeated_restores.py::test_doctor_and_dashboard_complete_a_restore`
