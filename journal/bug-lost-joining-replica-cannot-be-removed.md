# A pilot's second replica that is lost while it joins cannot be removed while a third is registered

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** `replica remove` said that a connected, current gateway must first store the member list, or be revoked. No release had this.
- **Cause:** the gateway had to know two of the remaining replicas, of which only one had joined.
- **Fix:** a gateway with the newest list holds up no removal, as for an addition. `growth_model.py` has the same rule, and loses no write in the 102,648 states of five names.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/deployment/test_growth_bundles.py::test_only_an_outdated_gateway_holds_up_the_removal_of_a_joining_replica`
