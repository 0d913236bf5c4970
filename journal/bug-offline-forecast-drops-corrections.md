# Offline and without `model.bin`, all plots get one risk

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** Risks of 0.85 and 0.15 became equal, with no error.
- **Cause:** The forecast began with empty corrections, and fitted them only if there was a newest model.
- **Fix:** It fits the stored version when there is no newer one, and serves nothing that it has not fitted. `model predict` also falls back to that version.
- **Test:** `tests/gateway/forecast/test_failures.py::test_offline_restart_without_the_newest_model_keeps_the_corrections`
