# A restore's provisional number shows as the version, and stays in the history

Status: fixed

- **Found by:** an independent reading of the code; reproduced on a real pilot. No release had it.
- **Symptom:** after a fast clock and a lost bundle, `status` showed version 1000027, where 22000008 had been exported. By reading, the provisional round also stayed exportable after the renumbering, although an earlier restore may have used its number.
- **Cause:** the replica chooses a number before the workstation can check it, and the final round was appended to the provisional one.
- **Fix:** the final round replaces the provisional one. `status` in the cluster directory first completes a restore whose number is too low. Elsewhere it and the dashboard call the number provisional, as `awaits_revocations` does in JSON. Nobody can fetch that number.
- **What failed first:** rejected on paper: a null `model_version`, which the clients of 0.3.0 cannot decode.
- **Test:** `tests/deployment/test_repeated_restores.py::test_versions_rise_after_a_restore_under_a_fast_clock`
