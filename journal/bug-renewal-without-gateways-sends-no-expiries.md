# `certificate renew` sends no expiries if the cluster directory has no `gateways`

Status: fixed

- **Found by:** a lead from reading the code, reproduced on real processes.
- **Symptom:** the replica was renewed, and `control` had none of the expiries at which etcd's connections must end.
- **Cause:** the command contacted the cluster only for the gateways' sake, and the expiries were added under that condition.
- **Fix:** it always contacts the cluster.
- **Cost:** without gateways and without a running cluster, it now waits 10 s and prints a note.
- **Test:** `tests/deployment/test_cluster_directory.py::test_renewal_without_gateway_bundles_sends_the_expiries`
