# A power cut can lose the record of a certificate, which then cannot be revoked

Status: fixed

- **Found by:** reading the code.
- **Symptom:** No `fsync` followed the write to `authority/issued`. No power cut was run.
- **Cause:** `write_output_file` syncs only a replacement.
- **Fix:** The copy and its directory are synced before the bundle is written.
- **Cost:** Two `fsync` calls per certificate.
- **Test:** `tests/deployment/test_rollout.py::test_record_of_a_certificate_is_durable_before_its_bundle_exists`
