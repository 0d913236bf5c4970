# `fleet export` overstates the backhaul by 1.5 to 70 times

Status: fixed

- **Found by:** the comparison in [round explanations](round-explanations.md).
- **Symptom:** `backhaul_bps` far above the rate of the modelled link.
- **Cause:** the gateway declared its best sample, although a small batch takes less time than the variation of a commit.
- **Fix:** it declares a rate only if that sample's transfer took four times the reports' jitter. Otherwise the cell is empty, and the command counts those gateways. The export ignores the rates that 0.3.0 declared. We tested this on a modelled link, and did not repeat the comparison on real processes.
- **What failed first:** nothing.
- **Cost:** a fast link, or one with small batches, gets no rate, so a simulation uses the scenario's default.
- **Test:** `tests/gateway/backhaul/test_meter.py::test_rate_is_reported_only_if_a_transfer_outlasts_the_commit_jitter`, `tests/compatibility/test_release_fixtures.py::test_every_round_is_explained_with_its_counts_or_refused`
