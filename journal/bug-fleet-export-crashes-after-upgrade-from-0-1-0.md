# `fleet export`, `rounds --round` and `explain --round` crash after an upgrade from 0.1.0

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** a traceback that ends in `ZstdError`, also for later rounds that compare with an earlier one.
- **Cause:** `remove_scores` marked the checkpoint as compressed, and put back the uncompressed ledger of 0.1.0.
- **Fix:** it compresses such a checkpoint first. The reader refuses that release's rounds, and counts a sensor without a recorded relay at its farm's first gateway.
- **What failed first:** nothing.
- **Cost:** none measured.
- **Test:** `tests/compatibility/test_release_fixtures.py::test_every_round_is_explained_with_its_counts_or_refused`
