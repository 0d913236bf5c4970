# Correcting one file's zone deleted another file's result

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** Of two results that lay the zones' difference apart, the diseased one was gone.
- **Cause:** The table had one row per instant. The second result took over the first one's row and local time, by which the correction then deleted it.
- **Fix:** An observation is identified by the time that its file states. Of several at one instant the newest counts, and the others return when it moves.
- **What failed first:** Updating the local time with the value fixes only one order of the imports: a wrong import after the right one would still overwrite it for good.
- **Cost:** `farm.sqlite` has a new format version, with a migration.
- **Test:** `tests/deployment/sensors/test_repeated_imports.py::test_corrected_zone_keeps_the_observation_of_another_file`
