# After a reading's time is corrected, every offload is a whole upload

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** Each later job cost 0.091 J or more instead of 0.00004 J.
- **Cause:** The row at the old time stayed in the store, so the checksum never matched again.
- **Fix:** The gateway remembers which stored times a sensor has left out of a range that it sent, and omits them from its checksum and its jobs.
- **What failed first:** Rejected: deleting those rows, which may come from an import.
- **Cost:** One more whole upload after each restart of the gateway. The old row counts in the forecast until `gateway readings delete` removes it: a sensor that thins out its history sends the same messages, and its omitted rows are true.
- **Test:** `tests/sensor/test_changed_readings.py::test_row_that_leaves_its_time_costs_one_whole_upload`
