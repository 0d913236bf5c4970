# One flipped bit in one replica's member list stops all replicas

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** Generation 1 became 65 in every `members.json`, and all gates restarted again and again.
- **Cause:** The supervisor adopted and spread the list before it compared its keys with a peer's.
- **Fix:** No read returns before the checksums hold and a second member has the same entries. See [etcd witnesses](etcd-witnesses.md).
- **Test:** `tests/supervisor/test_untrusted_members.py::test_corrupt_member_list_is_not_adopted`
