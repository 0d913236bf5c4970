# A gateway that is installed for a new cluster keeps the old addresses

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** It took the new certificate, and dialled the old replicas for ever.
- **Cause:** The bundle's member list was taken only if its generation was higher, but two clusters' generations are not comparable.
- **Fix:** With another authority, `members.json` is deleted. An installation that takes the credentials then stores the bundle's list in place of any of generation 0.
- **What failed first:** Leaving the old file, which the new authority voids anyway: the warning about it broke `--json`.
- **Cost:** None.
- **Test:** `tests/deployment/test_rollout.py::test_bundle_of_a_new_cluster_brings_its_replicas`
