# After two restores, a third without any high-water mark lowers the version

Status: fixed

- **Found by:** the independent test of the fixes to restores. No release had it.
- **Symptom:** a pilot was restored twice. Its machine, which also had the cluster directory, was lost, and the same backup was restored with the copy of that directory from `cluster init`.
  The exported versions were 1000069, 2000069 and 1000148, with right clocks.
- **Cause:** each restore added 1,000,000 to the [mark](restore-numbers.md), which the clock's two per second took 5.8 days to reach. Without a mark, only the clock counts.
- **Fix:** the clock's term rises by 1,000,000 a second, so it overtakes a restore's skip before the next restore can end. If the replica's clock is behind the workstation's, the completion adds the difference.
- **What failed first:** rejected on paper: keeping the low rate, and skipping only if the clock is below the mark. The design has the reasons.
- **Cost:** after a restore, round ids and versions exceed 32 bits: 14 digits in a cluster that is a year old. Every release's protocol allows 53 bits. Each such field of a sensor's message takes 9 bytes instead of 5.
  A real pilot at round 4,000,000,001,000,001 published, rolled back, grew and passed its audit, with gateways and sensors of 0.2.0, 0.3.0 and this release.
- **Test:** `tests/coordinator/log/test_restoration.py::test_versions_rise_if_the_mark_is_lost_after_two_restores`, `tests/coordinator/log/test_restoration.py::test_versions_rise_under_right_clocks_with_any_earlier_mark_and_any_period`,
  `tests/deployment/test_repeated_restores.py::test_version_rises_on_a_machine_without_a_mark_whose_clock_is_slow`
