# A gateway without `mqtt.json` misses the broker's whole queue

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** It took the client id of 0.2.0, and got 0 of 48 queued uplinks. One flipped bit in the id had the same effect.
- **Cause:** An outbox without `mqtt.json` counted as proof of an upgrade, and the id had one unchecked copy.
- **Fix:** The id is also the name of an empty file, and `mqtt.json` has a checksum. The id of 0.2.0 is taken only for an outbox of its format without any file of a later release.
- **What failed first:** Asking the broker for each possible id was rejected: it would take over the session of another gateway with the same names.
- **Cost:** One more file.
- **Test:** `tests/gateway/mqtt/test_session.py::test_client_id_outlasts_a_lost_or_damaged_file`, `tests/gateway/mqtt/test_session.py::test_client_id_is_derived_again_if_only_the_databases_remain`, `tests/gateway/mqtt/test_session.py::test_flipped_bit_of_the_session_file_changes_no_id_and_no_binding`
