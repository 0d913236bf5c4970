# A revoked certificate reads an isolated worker's health and metrics

Status: fixed

- **Found by:** reading the code.
- **Symptom:** `/metrics` answered from the last view for ever, and `/health` for `failover_timeout_s`.
- **Cause:** Neither read the revocations first.
- **Fix:** Both wait for a read of the metadata. Without one, `/health` answers 503, and `/metrics` has only `joulefed_metadata_age_seconds`. A supervisor without a majority still shows its gate's status, which an operator needs to end an outage.
- **What failed first:** Rejected on paper: 503 for `/metrics` too. `JoulefedMetadataStale` could then never fire.
- **Cost:** One shared read per request. An isolated worker's other metrics are missing.
- **Test:** `tests/coordinator/api/test_access.py::test_isolated_worker_reports_only_its_isolation`
