# A number that `sensor run` reads half written stays in the gateway's store

Status: fixed

- **Found by:** a lead from an independent test.
- **Symptom:** The file ended in `8` of `81`, and then grew by 100 rows. Seven rounds later, the gateway still had 8.
- **Cause:** A check-in has only the newest 42 rows. An older row was corrected only by an offload.
- **Fix:** Check-ins also carry the four newest rows whose values have changed in the file.
  An incomplete file equals a valid one without a final newline, so the wrong value counts until the file is complete, or is imported again.
  Later entries cover [a restart](bug-sensor-restart-forgets-correction.md), [a truncated id, time or missing-value code](bug-truncated-last-cell-stays-stored.md), and [a file's first read](bug-first-read-trusts-incomplete-line.md).
- **What failed first:** Not built: skipping a last line without a newline loses a row of ordinary files, and no waiting time covers a logger that writes in blocks.
- **Cost:** Up to four of the 42 rows of a full check-in.
- **Test:** `tests/sensor/test_file_hardware.py::test_row_that_was_read_incomplete_is_sent_again`
