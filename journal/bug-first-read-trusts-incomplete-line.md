# A truncated id, time or `-9999` stays stored if it ends a file at its first read

Status: fixed

- **Found by:** the fix for [incomplete lines](bug-incomplete-line-stays-stored.md), and its independent test.
- **Symptom:** An import, or `sensor run` at its start or after the file was replaced, takes `-9` of `-9999` for a reading. A truncated number [is corrected](bug-replaced-file-correction-not-saved.md).
- **Cause:** The bytes equal those of a complete file without a final newline.
- **Fix:** Such a line is read only if the file has been unchanged for 10 s, or 2 s in an import, and `/proc` shows no descriptor that writes to it. The second condition covers a logger that writes in blocks, which no timeout does. `sensor run` reads the line as soon as both hold. An import waits up to three times, and then skips it with a note.
  [One case](bug-paused-writer-leaves-incomplete-line.md) has the bytes and the metadata of an export.
- **What failed first:** Rejected on paper: never reading such a line, which loses the last row of ordinary exports; and a lease as the test for a writer, which needs the file's owner and can block the logger. A wait of 60 s was built first, but never reads a file of one row that is replaced more often.
- **Cost:** An import of a new file without a final newline waits 2 s. A sensor logs `last_line_awaits_newline` while it waits. [A file that is replaced within every 10 s](bug-replaced-table-loses-last-sensor.md) has its own entry.
- **Test:** `tests/sensor/test_file_hardware.py::test_incomplete_line_of_a_new_file_is_not_read`, `tests/sensor/test_file_hardware.py::test_last_line_is_not_read_while_its_file_is_open_for_writing`, `tests/gateway/store/test_import.py::test_import_waits_for_the_writer_of_an_unterminated_line`
