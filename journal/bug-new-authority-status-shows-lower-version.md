# After a restore into another authority, `status` shows a lower version

Status: fixed

- **Found by:** the independent test of the operator's tools. No release had it.
- **Symptom:** version 1,000,068, after 2,000,018 had been exported.
- **Cause:** the new bundles had no mark, the clock was behind the earlier restores, and `status` showed the provisional number.
- **Fix:** those of [the lost mark](bug-lost-mark-lowers-version-after-two-restores.md) and [the provisional version](bug-provisional-version-is-shown-and-kept.md).
- **Test:** `tests/deployment/test_repeated_restores.py::test_versions_rise_after_a_restore_under_a_fast_clock`
