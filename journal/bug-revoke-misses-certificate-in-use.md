# `gateway revoke` from an old copy of the cluster directory misses the renewed certificate

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The command succeeded, and the gateway was still served.
- **Cause:** It took the serial numbers only from the local `authority/issued`.
- **Fix:** After it has sent those, it reads the cluster's renewals and the gateway's serial number in use, and revokes what they add. `certificate renew` merges the cluster's renewals into its own, since replacing them would erase that knowledge. A second key that another copy issued, and that is neither renewed nor in use, stays unknown.
- **Cost:** A revocation reads the renewals, and `gateway revoke` also the fleet.
- **Test:** `tests/deployment/test_renewal.py::test_old_copy_of_the_cluster_directory_revokes_later_certificates`
