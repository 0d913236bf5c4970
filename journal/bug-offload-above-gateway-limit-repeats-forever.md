# An offload above `max_readings_bytes` is assigned and refused in every round

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** with `max_readings_bytes = 65536` and the default `raw_bytes` of 96,000, 9 of 9 jobs got 4.13, and 8 of 8 rounds were abandoned.
- **Cause:** the planner did not know the gateway's limit.
- **Fix:** a gateway declares its limit, and the planner assigns no larger offload there. The sensor gets a local job, another gateway or `no_capacity`.
  The gateway also lowers a report's `missing_bytes` to its limit, so an incremental sensor uploads its history over several rounds, and it releases an offer whose upload has outgrown the limit.
- **What failed first:** lowering `missing_bytes` alone left out siblings and sensors without incremental uploads, and [kept restarting the upload](bug-truncated-offload-omits-newest-readings.md).
- **Cost:** one more field in `GatewayProfile`, and one more column in the ledger. Earlier data and gateways read as having no limit.
- **Test:** `tests/coordinator/state/test_upload_limits.py::test_sensor_whose_upload_exceeds_the_limit_trains_locally`, `tests/sensor/test_incremental_uploads.py::test_offload_fits_max_readings_bytes_of_its_gateway`
