# A retired sensor's readings count in the risk, but cannot be deleted or imported again

Status: open

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** After `sensor replace`, `gateway readings delete` and `gateway readings import` skip the old id's rows with a note. A wrong import stays in the plot's correction, and a lost store's history cannot be supplied again.
- **Cause:** [Placements](sensor-placements.md) make those rows count, and `deployment/sensors/readings_file.py` knows only enrolled ids.
- **Fix:** None yet. Left to try: accept retired ids too, in an import only up to the retirement, since a scheduled export may go on listing a device that stands elsewhere.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_import_of_a_retired_sensor_can_be_undone_and_repeated`
