# A grown pilot's first replica cannot be replaced

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** every start exited 2 with "holds no cluster".
- **Cause:** the workstation's bundle lists the other replicas as `registered`, so it was taken for a pilot's.
- **Fix:** a replica without a SQLite file whose list has any other member waits at the start gate, and a peer sends it the current list.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_first_replica_of_a_grown_pilot_is_replaced_from_its_bundle`
