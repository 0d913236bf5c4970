# A power cut during a change of members can keep the cluster down until an operator vouches

Status: fixed

- **Found by:** the model of the cluster's life ([changing the members](members.md)).
- **Symptom:** 13 of 5,000 schedules had no starting group.
- **Cause:** In seed 716, two members of the only group lagged, and were a majority of their own list of voters. In seed 1297, a learner in a rebuild had the longest log, and no group can contain a learner.
- **Fix:** If only such groups exist, their lagging members start with each other's certificates on the revocation list of etcd's peer port, until they have caught up. Each can then get a vote only from a member with the newest log. The log of a learner in a rebuild is ignored: it is one of the damaged disks. The model no longer vouches.
- **What failed first:** Rejected on paper: a long election timeout for the lagging members, which rests on timing and needs a second restart. Wrong guess: that the random schedules would notice a missing isolation. 1,000 did not, so a directed test does. Then 2 of 5,000 schedules still stalled (seeds 1677 and 4909), and none lost a write: interrupted rebuilds and removals had left a single voter, which rule 2 takes for an old pilot. No etcd member is removed now if that would leave one, and both seeds recover.
- **Test:** `tests/supervisor/start_gate/test_cluster_lives.py::test_power_cut_during_a_change_or_a_rebuild_needs_no_operator`, `tests/supervisor/start_gate/test_cluster_lives.py::test_older_logs_in_a_starting_group_lose_a_write_unless_they_are_isolated`, `tests/supervisor/test_untrusted_members.py::test_isolated_members_elect_no_leader_without_the_third`
