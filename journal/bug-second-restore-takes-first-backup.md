# A second restore by the guide restores the first one's backup

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The guide's commands, run twice on a pilot with a local `scp`, restored version 1 and its settings instead of version 8081810, without an error. A second renewal would stop at `mv`.
- **Cause:** `scp -r hulda-backup HOST:backup` copies into `backup/hulda-backup` once `backup` exists. The guides' test copied only to new directories.
- **Fix:** The guides copy a backup and a renewed bundle into the home directory, under their own names, which overwrites an earlier copy. Each restore sets the data aside under a new name. The test's `scp` nests as the real one does.
- **What failed first:** Deleting the copy afterwards (on paper) does not cover one that an earlier guide has left.
- **Cost:** Files of an earlier backup stay in the copy. A restore reads only those that the manifest names.
- **Test:** `tests/deployment/test_guides.py::test_each_restore_reads_the_backup_that_was_just_copied`, `tests/deployment/test_guides.py::test_each_renewal_installs_the_files_that_were_just_copied`
