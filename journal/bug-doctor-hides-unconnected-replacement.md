# `doctor` and `fleet gateways` hide a replacement gateway that never connects

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** only the revoked predecessor was listed, and `doctor` found nothing.
- **Cause:** the cluster's row took precedence over the enrolled key of the same name, and revoked rows are not checked.
- **Fix:** another unrevoked key of that name replaces a revoked row.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/deployment/test_fleet_checks.py::test_unconnected_replacement_is_shown_instead_of_its_revoked_predecessor`
