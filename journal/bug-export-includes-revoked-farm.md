# `fleet export` and `rounds --round` treated a revoked farm as part of the running fleet

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `plan` on the export reached a quorum that the cluster could not, and the farm was said to have gone dark.
- **Cause:** Checkpoints know no revocation.
- **Fix:** An archived round states the round of each revocation. The export omits revoked gateways, and the sensors of a farm without another. The explanation calls them `excluded` from the next round on.
- **What failed first:** Nothing.
- **Cost:** One more field in the operator API.
- **Test:** `tests/archive/test_revoked_farm.py::test_revoked_farm_is_neither_exported_nor_called_dark`
