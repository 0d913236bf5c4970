# A used label takes a changed `label_epsilon` if the gateway's disk has lost the record of its use

Status: open

- **Found by:** the independent review of the changed fault tests.
- **Symptom:** The label is sent under both values, which together reveal as much as the higher alone. It needs an old copy of the disk, or one that stays full until the restart, and then a changed epsilon.
- **Cause:** [The epsilon is now stored at the first use](bug-unused-observations-keep-old-epsilon.md). Release 0.3.0 stored it at the first load, so only a copy from before that had the bug.
- **Fix:** None. A copy from before the use equals the disk of a gateway that has used nothing, to which the new value must apply. Left to try: the coordinator keeps the round of each gateway's last update.
- **What failed first:** The fix that caused it was kept, because the earlier bug disclosed true labels with no fault.
- **Cost:** None.
- **Test:** `tests/gateway/jobs/test_job_labels.py::test_used_label_keeps_its_epsilon_on_an_old_disk`
