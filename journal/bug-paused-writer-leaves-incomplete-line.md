# A truncated id, time or `-9999` stays stored if an unseen writer has paused in that line at the file's first read

Status: fixed

- **Found by:** the fix for [a file's first read](bug-first-read-trusts-incomplete-line.md).
- **Symptom:** The file ends within its last cell, and has been unchanged for 10 s, or 2 s in an import. Its writer has closed it, is on another machine, or is another user's or container's process. The line is taken for a reading. An mtime that is wrong by more than that time has the same effect.
- **Cause:** The bytes, the mtime and the visible descriptors equal those of a complete export without a final newline, whose last row must be read.
- **Fix:** No reader can decide at that read: an export that ends in `-9` and a writer that has paused within `-9999` look the same for any finite wait. So the line still counts, and is undone later.
  The reader records the length and checksum of the unterminated content. If later content continues that line, it parses the earlier content again, and every value that the new readings lack was wrong.
  An import deletes those itself. `sensor run` sends them to each gateway's new, optional `/v1/withdrawal`, and keeps them in its state file until the gateway no longer has them.
- **What failed first:** The wait and the test for a writer, which do not cover this case. Rejected on paper: storing the last line's row, which needs a second parse of every export without a final newline;
  withdrawing whole rows, which races with the corrected row in a check-in; and deleting within the request, which would make the gateway's event loop wait for the disk.
- **Cost:** Two small requests per gateway and incomplete line, or one a round while a gateway is down or older than 0.5.0. The wrong value counts until the file grows. It stays if the file is replaced before the reader sees the line continued.
- **Test:** `tests/sensor/test_device.py::test_gateway_deletes_a_value_from_the_line_of_a_paused_writer`, `tests/sensor/test_file_hardware.py::test_value_from_the_line_of_a_paused_writer_is_withdrawn`, `tests/gateway/store/test_import.py::test_next_import_deletes_what_came_from_the_line_of_a_paused_writer`
