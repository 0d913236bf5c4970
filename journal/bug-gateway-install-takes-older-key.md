# `gateway install` replaces a working key with an older, revoked one

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** After the installation of a leftover bundle, the gateway exited as revoked.
- **Cause:** Any other key counted as newer.
- **Fix:** Each further key of a gateway has a `notBefore` one second later in 1970, and renewals keep it. The installation orders by that, and then by expiry. An older bundle gets a note.
- **What failed first:** Rejected on paper: the expiry alone, since a revoked key may have been renewed for ten years. It remains the rule between two keys of earlier releases, and between two authorities unless the bundle's is the newer.
- **Cost:** `gateway enroll` reads every issued certificate once.
- **Test:** `tests/deployment/test_rollout.py::test_bundle_with_an_earlier_key_does_not_replace_the_installed_one`
