# A replica without usable etcd data advises `cluster vouch`, which it then refuses

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** One replica was down, and a second had lost its write-ahead log. `status` advised `cluster vouch`. The refusal repeated that advice, and neither named the lost data or `cluster restore`.
- **Cause:** The gate recognized an empty disk by comparing it with `Disk()`. Since the field `founder_ids` was added, a founder's disk differed from that. It was also never inspected again.
- **Fix:** `Disk.is_empty` names the fields that matter.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_founder_without_usable_data_does_not_advise_a_vouch`
