# `status` omitted why a replica could not run etcd while it inspected its data again

Status: fixed

- **Found by:** the independent check of the promises on real processes.
- **Symptom:** With a wrong etcd version or a full disk, `status` said only `inspecting` and that it could not connect to a worker. `doctor` gave the cause.
- **Cause:** Such a replica inspects its data every 5 s, and each change of phase cleared the detail.
- **Fix:** The detail stays until an inspection succeeds.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_cause_of_unreadable_data_is_shown_during_the_next_inspection`
