# A truncated id, time or `-9999` stays stored if an unseen writer has paused in that line at the file's first read

Status: open

- **Found by:** the fix for [a file's first read](bug-first-read-trusts-incomplete-line.md).
- **Symptom:** The file ends within its last cell, and has been unchanged for 10 s, or 2 s in an import. Its writer has closed it, is on another machine, or is another user's or container's process. The line is taken for a reading. An mtime that is wrong by more than that time has the same effect.
- **Cause:** The bytes, the mtime and the visible descriptors equal those of a complete export without a final newline, whose last row must be read.
- **Fix:** None yet. No reader can decide at that read: an export that ends in `-9` and a writer that has paused within `-9999` look the same for any finite wait. But `sensor run` later sees the complete line, so a fix is possible.
  Left to try: a message by which it withdraws the reading. That needs a new resource, a deletion in each gateway's store, and the sent row in the state file.
  `gateway readings delete` removes the row, given a file with the truncated line.
- **What failed first:** The wait and the test for a writer, which do not cover this case.
- **Cost:** None.
- **Test:** `tests/sensor/test_file_hardware.py::test_incomplete_line_of_a_paused_writer_that_has_closed_the_file_is_not_read`
