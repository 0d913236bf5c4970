# The removal of a lost pilot waited for a gateway whose bundle knew only that pilot

Status: fixed

- **Found by:** the independent test of [the fix for resumed snapshots](bug-snapshot-admits-new-gateway.md).
- **Symptom:** On real processes, a pilot grew to three, and its first machine was lost. `replica remove` asked for an uninstalled gateway to connect. Installed from the workstation's bundle, that gateway tried only the lost replica, so the refusal repeated. Revoking it worked.
- **Cause:** The last `replica add` wrote the bundle's list while the new replicas were `registered`, and a gateway does not contact those.
- **Fix:** The refused removal first updates the bundles on the workstation.
- **What failed first:** Nothing.
- **Cost:** None. A bundle that was copied before the refusal must be installed again.
- **Test:** `tests/deployment/test_growth_bundles.py::test_refused_removal_of_the_lost_pilot_gives_an_uninstalled_gateway_the_other_replicas`
