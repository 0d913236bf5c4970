# Observations imported before their sensors were unused if the plot's case differed

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Five results of `Creek` never reached the plot `creek`, and could not be deleted.
- **Cause:** Only the reader resolved spellings, and only against the plots of enrolled sensors.
- **Fix:** The store gives each plot the spelling of its sensors, at every change and load.
- **What failed first:** Giving the sensor the observations' spelling was rejected: it repairs no stored farm, and no plot that is named after its sensor.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_repeated_imports.py::test_earlier_observations_belong_to_a_plot_in_another_case`
