# A sensor with a reused id trains on the retired device's readings

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** 194 of a job's 266 rows were from another plot.
- **Cause:** Readings are stored by id, and a job added older stored rows, which no checksum covers.
- **Fix:** [Placements](sensor-placements.md): a job takes stored rows only from after the id's last retirement.
- **Cost:** An MQTT sensor that is retired and imported again trains only on its later readings.
- **Test:** `tests/gateway/jobs/test_own_rows.py::test_reused_id_gets_no_row_of_the_retired_device`
