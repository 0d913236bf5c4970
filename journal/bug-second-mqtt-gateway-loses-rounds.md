# A second gateway on the broker loses rounds that the first one fills alone

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** 30 MQTT sensors with a quorum of 28 lost 9 of 16 rounds as `too_few_eligible` beside a second gateway with 2 slots, and some beside one without readings.
- **Cause:** each gateway checks in for such a sensor with its own link and labels only, and the last check-in replaced the other's. About half of the sensors thus seemed to reach only the small gateway.
  Two check-ins in one commit also shared one answer, so one gateway's refusal ended the other's polls. And each change of relay counted as a gateway's failure.
- **Fix:** the ledger records which gateways have reported labels for an MQTT sensor in its last two rounds, and the planner counts with all of them. A gateway whose check-in was not the planned one polls again after a refusal. MQTT check-ins show no failure.
- **What failed first:** the test in the state machines loses the round only under `batch`. Under `incremental`, the evidence is the finder's script: five runs after the fix published all 40 rounds.
- **Cost:** two more columns in the ledger, which read as empty in earlier data.
- **Test:** `tests/coordinator/state/test_mqtt_check_ins.py::test_sibling_without_slots_or_readings_hides_no_sensor`, `tests/coordinator/state/test_mqtt_check_ins.py::test_gateway_polls_again_if_its_check_in_shares_a_commit_with_a_sibling_without_readings`
