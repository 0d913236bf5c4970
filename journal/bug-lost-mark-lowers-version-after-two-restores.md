# After two restores, a third without any high-water mark lowers the version

Status: open

- **Found by:** the independent test of the fixes to restores.
- **Symptom:** a pilot was restored twice. Its machine, which also had the cluster directory, was lost, and the same backup was restored with the copy of that directory from `cluster init`.
  The exported versions were 1000069, 2000069 and 1000148, with right clocks. Under release 0.3.0 they rise.
- **Cause:** each restore adds 1,000,000 to the [mark](restore-numbers.md), which the clock's two per second take 5.8 days to reach. Without a mark, only the clock counts.
- **Fix:** neither option has been tried.
  - Take the clock's number whenever it exceeds the marks, and skip only otherwise. A replica must then write its mark at every round. After a fast clock, a restore from an old mark could still fall among the rounds since that mark.
  - Let the clock's term rise by 1,000,000 in the time that a restore takes. Round ids then soon exceed 32 bits, which firmware may assume.
- **Test:** `tests/coordinator/log/test_restoration.py::test_versions_rise_if_the_mark_is_lost_after_two_restores`
