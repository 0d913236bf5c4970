# A new gateway can randomize a renamed plot's results again, if the former one has imported nothing since its upgrade or since a bundle brought the plot's sensor

Status: open

- **Found by:** the fix for [sensors that come after the last import](bug-sensor-enrolled-after-import-hides-rename.md). A test has shown the case of the bundle, and the code that of the upgrade.
- **Symptom:** A gateway has a plot's results, and then gets its sensor from `gateway install --replace-sensors`, or had both under release 0.2.0 or 0.3.0. Another gateway that only ever has the plot's new name draws those results again.
- **Cause:** Neither step can reach the scouting files or the sensor directory, so the periods exist only in that gateway's `farm.sqlite`.
- **Fix:** None yet. Any import of sensors or observations on the first gateway, before the second one gets its own, prevents it. Left to try: keeping the periods in the coordinator, which would then learn plot ids and scouting times.
- **What failed first:** The copy in the sensor directory covers only the commands that know it. Rejected on paper:
  - Withholding all results up to the time at which a sensor's file gets another `plot_id`: a typing error that is corrected before a bundle is shipped would cost the plot's history.
  - Giving no labels until a file has the sensor: every upgraded gateway would stop training until someone visits it.
- **Cost:** None.
- **Test:** `tests/deployment/test_rollout.py::test_installed_bundle_withholds_the_earlier_results_of_a_renamed_plot`
