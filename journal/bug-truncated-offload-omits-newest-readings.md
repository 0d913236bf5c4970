# A sensor whose history exceeds `max_readings_bytes` keeps uploading its oldest readings

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** with a limit of 65,536 bytes and a history of 96,000, every second job uploaded 64 KiB again and got `invalid_update`.
- **Cause:** the gateway computed the checksum over at most `max_readings_bytes` of stored rows, so it never matched a longer history, and the sensor started again.
- **Fix:** the checksum covers up to 16 MiB. The job still gets the newest readings that fit the limit.
- **What failed first:** the first test passed without the fix, because its rows had not yet left the store's write queue.
- **Cost:** none for a history within the limit.
- **Test:** `tests/sensor/test_incremental_uploads.py::test_offload_fits_max_readings_bytes_of_its_gateway`
