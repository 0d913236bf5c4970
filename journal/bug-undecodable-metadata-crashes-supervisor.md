# An undecodable `control` or `round` in etcd crashes the supervisor at each start

Status: fixed

- **Found by:** reading the code.
- **Symptom:** Not run on the old code.
- **Cause:** The supervisor decoded the values before it compared them with a peer's.
- **Fix:** A value that fails its checksum or its witness is never decoded, and its member is rebuilt. See [etcd witnesses](etcd-witnesses.md).
- **Test:** `tests/storage/test_etcd_witness.py::test_every_flipped_bit_of_a_key_or_a_value_fails_the_checksum`, `tests/supervisor/test_untrusted_members.py::test_corrupt_leader_is_not_copied_to_a_lagging_replica`
