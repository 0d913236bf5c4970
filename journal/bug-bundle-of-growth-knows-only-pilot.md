# A gateway that is enrolled while the new replicas are registered reaches no replica once the pilot's machine is gone

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** its configuration named three replicas, and it tried only the removed one. No release had this.
- **Cause:** the new `members.json` of its bundle overrides those addresses, nobody asked a registered member, and the update of the bundles still looked at the configuration.
- **Fix:** `replica add` and `remove` update each bundle whose list has a registered member, or no current one. A gateway or client that reaches no replica asks the registered ones for their list.
  A gateway of 0.3.0 does not, so it needs a copy of its bundle from after the growth, as the guide says.
- **What failed first:** nothing.
- **Cost:** a gateway with an earlier copy connects after 20 s.
- **Test:** `tests/deployment/test_growth_bundles.py::test_gateway_bundle_from_a_growth_gets_the_list_in_which_the_replicas_have_joined`, `tests/deployment/test_growth_bundles.py::test_client_gets_the_list_from_a_replica_that_it_knows_as_registered`, `tests/client/test_gateway.py::test_gateway_gets_the_list_from_a_replica_that_it_knows_as_registered`
