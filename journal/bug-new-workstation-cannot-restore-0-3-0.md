# The restore that goes back to release 0.3.0 cannot be completed, or quarantines the wrong farm

Status: fixed

- **Found by:** the independent test of the fixes to restores. No release had it.
- **Symptom:** with replicas of 0.3.0, `certificate revoke` failed with "unknown field `min_round_id`", so the restored cluster never resumed. The workstation, back on 0.3.0, quarantined `'north\n0'` instead of `north`.
  `model rollback` printed "Version None".
- **Cause:** the workstation is upgraded first, but its commands assumed replicas of their own release, and had changed the format of a quarantine's record.
- **Fix:** `min_round_id` is sent only to renumber. Replicas of 0.3.0 cannot, so their restore is refused if it is below the mark. A quarantine's count is in a file of its own. The client computes the rollback's version.
- **Test:** `tests/deployment/test_earlier_replicas.py::test_restore_is_completed_with_the_fields_of_0_3_0_also_in_a_second_attempt`
