# A new gateway can randomize a renamed plot's results again, if the former one has imported nothing since its upgrade

Status: open

- **Found by:** the fix for [sensors that come after the last import](bug-sensor-enrolled-after-import-hides-rename.md).
- **Symptom:** A gateway has a plot's results and sensor under release 0.2.0 or 0.3.0. Another gateway that only ever has the plot's new name draws those results again. The same happened if the first gateway got the sensor from `gateway install --replace-sensors`: on real processes with `label_epsilon = 1`, 12 of 32 labels differed.
- **Cause:** Neither step can reach the scouting files or the sensor directory, so the periods exist only in that gateway's `farm.sqlite`.
- **Fix:** Only for the bundle. When an import changes a sensor's `plot_id`, each sensor without periods gets an empty one with its former plot id. If `<farm>.labels.json` lacks that sensor, the next import of observations extends the period to that plot's newest time in the file. From the code, this misses a sensor's second change of `plot_id`, and results that are imported before the renamed sensors.
  Earlier releases write no such file, so the upgrade has no fix. Any import of sensors or observations on the first gateway, before the second one gets its own, prevents all cases. Left to try: keeping the periods in the coordinator, which would then learn plot ids and scouting times.
- **What failed first:** Beside a key file without `<farm>.labels.json`, the period was extended to the newest time of the imported rows. In a test, that withheld a renamed plot's first file, but drew its second one again. It also withheld all results of a plot whose misspelled `plot_id` was corrected. Rejected on paper: giving no labels until a file has the sensor, since every upgraded gateway would stop training until someone visits it.
- **Cost:** If a plot's sensors all had the id of another scouted plot, even in a bundle that was never installed, its earlier results can be withheld.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_replacement_detects_a_rename_after_an_upgrade` is expected to fail. For the bundle: `tests/deployment/test_rollout.py::test_installed_bundle_withholds_the_earlier_results_of_a_renamed_plot`, `tests/deployment/sensors/test_scouting_files.py::test_plot_id_that_is_corrected_before_the_gateway_has_results_withholds_none`
