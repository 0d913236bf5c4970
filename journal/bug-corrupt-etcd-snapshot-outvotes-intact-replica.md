# One flipped bit outvotes the intact replica, and lowers the version for good

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** Version 3 became 1, and the intact replica was rebuilt from the corrupt copy.
- **Cause:** The corrupt member led, and sent its database to the lagging one. That copy then counted as an independent witness.
- **Fix:** Each value has a checksum. A member that needs a snapshot starts only after the running ones have compared their values. See [etcd witnesses](etcd-witnesses.md).
- **Cost:** Each etcd value is 16 bytes longer, and release 0.3.0 cannot read it.
- **Test:** `tests/supervisor/test_untrusted_members.py::test_corrupt_leader_is_not_copied_to_a_lagging_replica`, `tests/supervisor/start_gate/test_corrupt_snapshots.py::test_corrupt_database_is_never_served_and_costs_no_second_disk`
