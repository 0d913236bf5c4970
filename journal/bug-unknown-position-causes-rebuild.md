# Two kills of etcd during an inspection make a replica give up its intact log

Status: fixed

- **Found by:** reading the code.
- **Symptom:** a replica whose position was merely unknown went to `joining` as soon as the others had committed a write. No write is lost by that, because they have them all. But until the rebuild ends, one lost disk among them needs a restore.
- **Cause:** an unknown position did not match the current voters, which permits a rebuild.
- **Fix:** the replica is `unreadable`, and inspects again after 5 s. Only three such inspections in a row permit a rebuild: six failures on its own data, each followed by a success on new data.
- **What failed first:** on paper, never rebuilding. An unreadable sector, or a hang that the page check does not explain, would then need an operator.
- **Cost:** such a disk is rebuilt two inspections later.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_unknown_position_permits_a_rebuild_only_after_consecutive_inspections`
