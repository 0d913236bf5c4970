# A replica that is removed logs `etcd_data_unusable`

Status: fixed

- **Found by:** one observation, then repeated: with release 0.3.0, each of three running replicas logged it when it was removed.
- **Symptom:** an error that names the data, although the data is intact.
- **Cause:** etcd exits when its member is removed, and the gate took an exit without any error for bad data.
- **Fix:** [only proof of corruption counts](unknown-disks.md). In the same three removals, none logs it. Each still logs `etcd_exited` once.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/deployment/test_members.py::test_pilot_grows_to_three_and_its_first_machine_is_removed_for_good`
