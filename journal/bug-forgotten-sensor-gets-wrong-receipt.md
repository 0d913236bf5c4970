# A retried batch gets another sensor's receipt, and a saved one gets `late`

Status: fixed

- **Found by:** an independent reading of the code, and the independent test of the core on real processes.
- **Symptom:** a sensor with a saved update fell silent for 30 days and 24 rounds, as over a paused winter, and a new sensor took its index. Retries for the old round were then answered `late` for the saved update, and `duplicate` for the new sensor.
- **Cause:** receipts name sensors by index. A round expires only once enough later rounds have run, so it could outlive an index.
  The suspected triggers are harmless: an erased sensor keeps its index, and every batch from before a restore gets `expired` without a look at the receipts.
- **Fix:** a sensor is forgotten only once the round of its last receipt has expired.
- **What failed first:** rejected on paper: looking the indexes up in the round's own checkpoint, which would decode a registry for each late retry.
- **Cost:** such a sensor counts towards its farm's limit for up to `retention_s` of further rounds.
- **Test:** `tests/coordinator/state/test_limits.py::test_silent_sensor_keeps_its_index_while_a_retained_receipt_names_it`; for restores, `tests/deployment/test_backup.py::test_restores_never_reuse_numbers_and_refuse_damage`
