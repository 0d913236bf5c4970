# `model predict` uses the older version of an old disk, which the forecast withholds

Status: fixed

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** With an old copy of the data directory, `/forecast.json` had no version, and `model predict --config gateway.toml` had a lower one than before.
- **Cause:** Only the forecast's server checked [`forecast.identity`](bug-old-disk-lowers-offline-forecast-version.md).
- **Fix:** The command checks it too, and refuses a copy. A gateway that has never had a `forecast_port` has no such file.
- **Cost:** On a copied directory, the command needs `--model` until the gateway's forecast has a version again.
- **Test:** `tests/gateway/forecast/test_restored_directory.py::test_predict_refuses_the_model_of_a_copy`
