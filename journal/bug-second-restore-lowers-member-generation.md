# After a second restore, the cluster answers no client

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** the generation fell from 1002 to 1001, so every client's list looked newer.
- **Cause:** the generation was the sum of the bundle's and the backup's, and a restore never updated the workstation's bundles.
- **Fix:** it is at least [the restored round's id](restore-numbers.md), and completing a restore records the list in the cluster directory.
- **Test:** `tests/deployment/test_repeated_restores.py::test_member_generation_rises_when_an_older_backup_follows_a_newer_one`
