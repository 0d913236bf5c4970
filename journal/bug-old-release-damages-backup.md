# A backup timer of 0.4.0 makes the backup of an upgraded cluster unrestorable

Status: fixed

- **Found by:** running the commands of 0.4.0 against an upgraded cluster, on real processes. A read-only client may take backups, so the timer need not be on the upgraded workstation.
- **Symptom:** after `model add`, the old `cluster backup` reported success and replaced a valid manifest. The added model's versions were missing, and `cluster restore` ended with `KeyError: 1`.
- **Cause:** readers ignore unknown fields, and the view that a backup stores had gained `added_models` without a new `format_version`.
- **Fix:** the view has version 2. An earlier release refuses the cluster and its backups by name, and leaves the existing backup as it is.
- **Rejected:** raising the version only for a cluster with added models. A pinned version, paged revocations and groups are unknown to the old release too.
- **Cost:** the old certificate commands also read the view, so they need the upgrade too. The old `doctor` warns, and leaves out the fleet.
- **Test:** `tests/deployment/test_upgrade.py::test_gateway_of_0_4_0_and_sensors_of_0_1_0_train_on_the_upgraded_cluster`
