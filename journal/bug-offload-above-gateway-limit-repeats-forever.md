# An offload above `max_readings_bytes` is assigned and refused in every round

Status: open

- **Found by:** the independent test of the farm.
- **Symptom:** with `max_readings_bytes = 65536` and the default `raw_bytes` of 96,000, 9 of 9 jobs got 4.13, and 8 of 8 rounds were abandoned.
- **Cause:** the planner does not know the gateway's limit.
- **Fix:** in part. The gateway lowers a report's `missing_bytes` to its limit, so the job's `upload_limit_bytes` fits, and the sensor uploads its history over several rounds.
  The reported case now loses one round, whose upload has only old rows. Still open: an offload to a gateway other than the relaying one, and a sensor that sends no `missing_bytes`.
  Left to try: the limit in `GatewayProfile` and in the ledger, where the planner would exclude such offloads. That changes the stored formats.
- **What failed first:** nothing. Declaring a huge `raw_bytes` for such a sensor was rejected, since exported fleets would show it.
- **Cost:** none with the default limit.
- **Test:** `tests/sensor/test_incremental_uploads.py::test_offload_fits_max_readings_bytes_of_its_gateway`
