# `--new-label-key` on a slow clock drew old labels again

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** After a reboot 35 days behind, the new key started 33 days ago.
- **Cause:** Before the first contact after a boot, the gateway's time is the system clock, and the command used it.
- **Fix:** The command refuses until the cluster has confirmed the time since the boot.
- **What failed first:** Nothing.
- **Cost:** It needs one contact with the cluster after a reboot.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_new_key_is_refused_until_the_cluster_has_confirmed_the_clock`
