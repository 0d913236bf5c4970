# The last round of 0.2.0 is blamed on dark farms

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** a healthy round was explained with 0 jobs and 0 updates.
- **Cause:** the checkpoint that the upgraded replica loads becomes that round's, but lacks job phases and wake times.
- **Fix:** `archive.reader.load_round`, through which every explanation, baseline and export sample goes, refuses a round whose checkpoint has the old format.
- **What failed first:** nothing.
- **Cost:** after such an upgrade, `fleet export` needs one ended round.
- **Test:** `tests/compatibility/test_release_fixtures.py::test_every_round_is_explained_with_its_counts_or_refused`
