# After a full disk, repeating `certificate issue` or `gateway enroll` does not complete the bundle

Status: fixed

- **Found by:** a sweep of eleven commands over the number of free pages of a tmpfs.
- **Symptom:** `certificate issue` answered that the name already has a bundle, which had no `client.toml`. `gateway enroll` succeeded without `members.json`.
- **Cause:** both took the certificate, which is written first, for proof of a complete bundle.
- **Fix:** a bundle is complete only if it also has its configuration file.
- **Cost:** the first attempt's client certificate stays in `certificate list`. Its key is overwritten.
- **Test:** `tests/deployment/test_cluster_directory.py::test_repeated_command_completes_a_bundle_after_a_full_disk`
