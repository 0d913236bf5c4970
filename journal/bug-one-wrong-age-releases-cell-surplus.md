# One wrong `age_s` releases years of a primary cell's energy, or locks the cell out

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** on its first day, a cell's allowance of 9.6 J became 17,136 J after one check-in whose age was the Unix time, and 3,064 J after an age of a year. If the gauge did not move after the first, the allowance was 0.
- **Cause:** the wrong age moved the measurement's time back. The negative interval was clamped to 0, but the way forward again counted as elapsed life, and as idle use.
- **Fix:** the battery table keeps its own time, which never moves back, and starts a cell's count at the report's arrival. The elapsed times then sum to at most the real time since. A wrong age also no longer makes a sensor look silent for 30 days.
- **What failed first:** rejected by reasoning: only keeping the time from moving back, which leaves a wrong age in the first report; and counting between arrivals, with which the audit would compute other allowances from the logs of earlier releases.
- **Cost:** 8 bytes per sensor in memory, and one more column in the checkpoint.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_wrong_age_neither_releases_nor_locks_the_allowance_of_a_cell`
