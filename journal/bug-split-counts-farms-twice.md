# A round that ends just after `cluster grow` can count a farm twice, which lowers the farms' shares

Status: open

- **Found by:** fault schedule 42010, on three replicas.
- **Symptom:** One round of seven farms had `farm_count` 9. It ended 0.6 s after the last new partition got its first owner. A share changes only in a fleet of under six farms.
- **Cause:** The head of a split has the forecast from before it, until the next write.
- **Fix:** None yet. Left to try: take that head's forecast from the split's checkpoint.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/coordinator/worker/test_split_head.py::test_head_of_a_split_counts_only_the_remaining_farms`
