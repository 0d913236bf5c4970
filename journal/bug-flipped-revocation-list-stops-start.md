# One flipped bit in `revoked.crl` stopped every start of a replica

Status: fixed

- **Found by:** the independent test of the fix for [a damaged list](bug-damaged-revocation-list-stays.md).
- **Symptom:** With a flipped bit in the list's version, the supervisor exited at each start.
- **Cause:** That parser error is no `ValueError`. A serial number that has become negative could not be written again either.
- **Fix:** Both count as damage. The member list supplies the revoked serial numbers again.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/supervisor/etcd/test_revocation_lists.py::test_no_flipped_bit_of_a_revocation_list_stops_the_start`
