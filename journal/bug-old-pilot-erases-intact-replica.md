# A machine that returns to a snapshot from before a growth makes an intact replica give up its log

Status: fixed

- **Found by:** the independent test of the start gate's changes.
- **Symptom:** a pilot's machine was copied after its move to etcd, before its two peers had started. After the growth and a power cut, that copy returned first.
  Both intact replicas began to rebuild from it, one set its log aside, and then all three stayed in `waiting`.
- **Cause:** rule 1 accepted a write through any running peer. The copy was the sole voter of its etcd cluster, so it committed that write alone.
- **Fix:** rule 1 refuses members whose stored member list is older than the replica's own. The copy then stops itself, and rule 2 starts the other two.
  [Two such copies](bug-two-old-machines-block-five-replicas.md) needed a further rule.
- **What failed first:** nothing.
- **Cost:** no further request.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_only_a_cluster_with_the_known_member_list_permits_a_rebuild`
