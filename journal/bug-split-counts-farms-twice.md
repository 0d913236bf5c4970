# A round that ends just after `cluster grow` can count a farm twice, which lowers the farms' shares

Status: fixed

- **Found by:** fault schedule 42010, on three replicas.
- **Symptom:** One round of seven farms had `farm_count` 9. It ended 0.6 s after the last new partition got its first owner. A share changes only in a fleet of under six farms.
- **Cause:** The head of a split has the forecast from before it, until the next write.
- **Fix:** That head takes its forecast and its counts of sensors and gateways from the split's checkpoint.
- **What failed first:** Nothing. Applying the split before the swap was rejected, because the swap can fail.
- **Cost:** Each owner decodes its split's checkpoint twice, once per growth.
- **Test:** `tests/coordinator/worker/test_split_head.py::test_head_of_a_split_counts_only_the_remaining_farms`
