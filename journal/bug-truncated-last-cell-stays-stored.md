# A truncated id, time or `-9999` at the end of a growing file stays in the gateway's store

Status: fixed

- **Found by:** the fix for [incomplete lines](bug-incomplete-line-stays-stored.md), and its independent test.
- **Symptom:** With real processes, `sensor run` read `-9` of `-9999`. The gateway kept -9 °C after the line was complete.
- **Cause:** The complete line has another sensor, another time or no value, so it replaces nothing.
- **Fix:** Once the file has grown by text that does not start with a newline, its writer is known to end its lines. `sensor run` then leaves out a last line without one, until the file is replaced.
- **What failed first:** Rejected on paper: trusting the line after a timeout. A short one misses a logger that writes in blocks, and a long one loses the last row of a daily export.
- **Cost:** A row added in an editor without a newline waits for one, or for a restart; the log has `last_line_awaits_newline`. The sensor keeps the file's bytes in memory.
- **Test:** `tests/sensor/test_file_hardware.py::test_incomplete_line_of_a_growing_file_is_not_read`, `tests/sensor/test_file_hardware.py::test_logger_that_writes_blocks_yields_exactly_its_complete_lines`, `tests/sensor/test_file_hardware.py::test_export_without_a_final_newline_keeps_its_last_row`
