# Renaming a plot drops the history of its retired sensors

Status: fixed

- **Found by:** a review of the forecast's fixes.
- **Symptom:** With its sensor and its observations imported under a new name, a plot's risk fell from 0.96 to 0.50.
- **Cause:** The [retirements](sensor-placements.md) kept the former name.
- **Fix:** They follow when one import gives all of a plot's sensors one unused `plot_id`. An id that was itself retired from that plot does not count, because an outdated file may have put a moved device back there.
- **Cost:** None.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_renamed_plot_keeps_the_history_of_its_retired_sensors`, `tests/gateway/forecast/test_retirements.py::test_corrected_plot_id_leaves_retired_sensors_on_their_plot`
