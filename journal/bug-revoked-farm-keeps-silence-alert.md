# A farm whose gateways are all revoked keeps `JoulefedFarmsSilent` firing

Status: fixed

- **Found by:** an independent test.
- **Symptom:** the alert could not be resolved.
- **Cause:** `is_silent` considered only the time of the last check-in.
- **Fix:** such a farm is not silent. `doctor` still names an enrolled replacement that does not connect.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/coordinator/state/test_explanations.py::test_farm_whose_gateways_are_all_revoked_is_not_silent`
