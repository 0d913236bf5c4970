# A sensor that is switched to `--mqtt` gets no job for 24 rounds

Status: fixed

- **Found by:** the independent test of the farm's programs.
- **Symptom:** after `sensor import --mqtt`, a sensor that had checked in by itself had the reason `stale_report` in every round.
- **Cause:** the gateway checks in for it with `boot_count` 0, which is below the device's recorded one.
- **Fix:** the ledger recognizes such a check-in by its constant energy and counters. Its `sequence` is the round id, so one of the newest round is no late copy, and counts.
- **What failed first:** rejected by reasoning: the highest `boot_count` instead of 0, which locks out a sensor that is switched back.
- **Cost:** none.
- **Test:** `tests/coordinator/state/test_mqtt_check_ins.py::test_only_a_check_in_of_the_newest_round_replaces_the_report_of_the_device`
