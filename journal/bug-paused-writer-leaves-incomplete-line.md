# A truncated id, time or `-9999` stays stored if an unseen writer has paused in that line at the file's first read

Status: open

- **Found by:** the fix for [a file's first read](bug-first-read-trusts-incomplete-line.md).
- **Symptom:** The file ends within its last cell, and has been unchanged for 10 s, or 2 s in an import. Its writer has closed it, is on another machine, or is another user's or container's process. The line is taken for a reading. An mtime that is wrong by more than that time has the same effect.
- **Cause:** The bytes, the mtime and the visible descriptors equal those of a complete export without a final newline, whose last row must be read.
- **Fix:** None is possible at the time of that read. `gateway readings delete` removes the row. Left to try: a message by which `sensor run` withdraws the reading once the line is complete.
- **What failed first:** The wait and the test for a writer, which do not cover this case.
- **Cost:** None.
- **Test:** `tests/sensor/test_file_hardware.py::test_incomplete_line_of_a_paused_writer_that_has_closed_the_file_is_not_read`
