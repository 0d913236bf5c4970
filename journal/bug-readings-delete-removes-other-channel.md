# Undoing one import deletes another file's values

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** Deleting a file of temperatures removed 48 humidities.
- **Cause:** A missing cell matched any stored value, and the whole row was deleted.
- **Fix:** Only the row's own values are deleted, and a row goes once it has none. The comparison is now inside the deleting transaction.
- **What failed first:** Matching each value alone was rejected: after a corrected import, undoing the wrong one would delete the channel that both files share.
- **Cost:** None known.
- **Test:** `tests/gateway/store/test_import.py::test_deletion_keeps_the_channel_of_another_file`
