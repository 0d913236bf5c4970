# A repeated offload permits a whole upload at the price of an incremental one

Status: fixed

- **Found by:** the independent test of the record of clients' requests under load.
- **Symptom:** a job with `estimated_j` 0.002 had `upload_limit_bytes` 96,000, which costs 25 J.
- **Cause:** the ledger derived a hand-over's limit from the sensor's newest report. If that had come through a sibling, the limit became `raw_bytes`, and the price stayed.
- **Fix:** a hand-over states its limit. One from an earlier gateway does not, so its repetition is priced on the derived limit, and withheld if that is unaffordable. See [job terms](job-terms.md).
- **Cost:** one more field in `HandOver`, and one more column in the log's hand-overs.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_repeated_offload_keeps_the_upload_limit_of_its_hand_over`
