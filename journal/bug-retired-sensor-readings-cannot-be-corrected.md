# A retired sensor's readings count in the risk, but cannot be deleted or imported again

Status: fixed

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** After `sensor replace`, `gateway readings delete` and `gateway readings import` skipped the old id's rows with a note. A wrong import stayed in the plot's correction, and a lost store's history could not be supplied again.
- **Cause:** [Placements](sensor-placements.md) make those rows count, and both commands knew only enrolled ids.
- **Fix:** They accept retired ids too. An import takes only the rows up to the retirement, since a scheduled export may go on listing a device that stands elsewhere.
- **Cost:** None.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_import_of_a_retired_sensor_can_be_undone_and_repeated`, `tests/gateway/forecast/test_retirements.py::test_import_leaves_out_the_rows_from_after_a_retirement`
