# `gateway install --replace-sensors` erases the energy and MQTT settings that were imported on the gateway

Status: fixed

- **Found by:** a review of the gateway's fixes.
- **Symptom:** A cell lost its capacity and service life, and an MQTT sensor became a CoAP one, whose uplinks are dropped.
- **Cause:** The bundle's record replaced the whole installed one.
- **Fix:** `bundle-sensors.json` records those settings of the last installed bundle, and only one that has changed since replaces the gateway's. Without that file, a default replaces nothing.
- **What failed first:** Ignoring every default of the bundle was rejected: a bundle could then never clear a setting.
- **Cost:** After an upgrade, the first such installation cannot clear a setting. It says which it has kept.
- **Test:** `tests/deployment/test_rollout.py::test_bundle_changes_only_the_sensor_settings_that_have_changed_in_it`
