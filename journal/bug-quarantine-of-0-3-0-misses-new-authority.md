# A quarantine that release 0.3.0 made after the backup is lost in a restore into another authority

Status: fixed

- **Found by:** a lead from reading the code, reproduced on real processes.
- **Symptom:** after the upgrade's steps and the guide's restore, the cluster resumed without that quarantine. One from before the backup was kept.
- **Cause:** only `high-water.json` moves to a new authority, and it had only the quarantines that this release had made.
- **Fix:** `certificate revoke`, which is a step of the upgrade, and both `farm` commands copy the whole record into the mark. For a directory on which none has run, the guide also copies `quarantined`.
- **Cost:** none.
- **Test:** `tests/deployment/test_cluster_directory.py::test_quarantine_of_0_3_0_reaches_a_new_authority`
