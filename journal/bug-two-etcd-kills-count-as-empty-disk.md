# Two kills of etcd, beside one old disk, lose acknowledged updates

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** Version 3 became 1, and two saved batches got `not_assigned`.
- **Cause:** Every exit of etcd counted as a failure of its data. After two, the gate discarded the position that it had just read, and reported an empty disk.
- **Fix:** A signal is no failure of the data, and a count of failures never discards a position. See [unknown disks](unknown-disks.md).
- **Cost:** The cluster waits for as long as the etcd with the only current log keeps being killed.
- **Test:** `tests/supervisor/test_untrusted_members.py::test_only_current_log_survives_repeated_kills_of_its_etcd`, `tests/supervisor/start_gate/test_gate.py::test_exploration_finds_the_write_that_is_lost_if_an_intact_disk_counts_as_empty`, `tests/supervisor/etcd/test_data.py::test_signal_or_lack_of_a_resource_leaves_the_position_unknown`
