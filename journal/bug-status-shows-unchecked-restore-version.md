# Outside the cluster directory, `status` shows a restore's provisional version, which can be too low

Status: fixed

- **Found by:** a lead from reading the code, reproduced on real processes.
- **Symptom:** after a second restore, on a machine with a slow clock and no mark, `status --json` had `model_version` 1000000. The same client had exported 9613622.
- **Cause:** [the earlier fix](bug-provisional-version-is-shown-and-kept.md) only labelled a number that it could not check.
- **Fix:** `status` shows no round id or version that the cluster directory has not checked. In JSON they are null, as while the cluster is down.
- **Cost:** a script sees null until the revocations are resent. `/v1/status`, which clients of 0.3.0 must decode, and the dashboard still have the number, marked as provisional.
- **Test:** `tests/deployment/test_repeated_restores.py::test_versions_rise_after_a_restore_under_a_fast_clock`
