# Replacing a sensor drops the plot's scouting history from its risk

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** A diseased plot fell from 0.85 to 0.19 after `sensor replace`.
- **Cause:** Corrections, the version check and scores read only the series of enrolled sensors.
- **Fix:** [Placements](sensor-placements.md). They also cover `sensor retire` and `gateway install --replace-sensors`.
- **Cost:** A new format of `farm.sqlite`. Earlier releases recorded no plot for the sensors that they retired, so those readings stay unused.
- **Test:** `tests/gateway/forecast/test_plot_history.py::test_history_of_a_retired_sensor_stays_with_its_plot`
