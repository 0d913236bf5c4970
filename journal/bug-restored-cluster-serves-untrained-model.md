# On a restored cluster, an untrained model counts as trained

Status: fixed

- **Found by:** reading the code, and reproduced on real processes.
- **Symptom:** after a restore, `model promote` accepted a model that no round had trained, without `--force`. The forecast page showed the initial weights' risk as trained, and the history, the metrics and Home Assistant got it too.
- **Cause:** all of them took version 0 for the untrained one. On a restored cluster, a new model starts at the restored round's id, and so does one that was untrained in the backup.
- **Fix:** each added model records its `untrained_version`, which the status and the catalog state. The forecast reports that version as `trained_version` 0, and its `model_version` is unchanged.
- **Limit:** a rollback to the initial weights is the operator's choice, and counts as trained.
- **Tests:** `tests/coordinator/api/test_models.py::test_backup_keeps_pruned_versions_and_a_restore_renumbers_every_model`, `tests/gateway/forecast/test_several_models.py::test_untrained_model_has_no_risk_in_the_history_or_the_metrics`
