# A running gateway ignores all commands after its `farm.sqlite` was removed

Status: fixed

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** `sensor import` and `sensor retire` succeeded, but the gateway served the retired sensor, and not the new one. Before the imports, its forecast had lost the corrections without a message.
- **Cause:** The gateway's connection kept the unlinked file, and shared its journal with the new one.
- **Fix:** As for `readings.sqlite`, each transaction uses the file that has the name, and a new file gets a new journal.
- **Cost:** Such a gateway has no sensors from the removal until the import, as it would after a restart.
- **Test:** `tests/gateway/store/test_farm_store.py::test_open_store_follows_an_import_after_its_file_was_removed`
