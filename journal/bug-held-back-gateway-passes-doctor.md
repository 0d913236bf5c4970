# `doctor` finds nothing on a gateway that a restarted pilot does not admit

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Every check was `ok`, while the gateway waited for an operator's command.
- **Cause:** `doctor` reads `/health`, which the pilot answers. The gateway stored none of its backhaul's faults for it.
- **Fix:** The gateway stores this one in `faults.json`, and `doctor` warns with the remedy.
- **What failed first:** Nothing.
- **Cost:** Two small writes when a gateway starts while its partition has no owner. A stopped gateway keeps the warning until its next start.
- **Test:** `tests/gateway/test_connection_faults.py::test_doctor_warns_while_the_cluster_does_not_admit_the_gateway`
