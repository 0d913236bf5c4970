# A used label takes a changed `label_epsilon` if the gateway's disk has lost the record of its use

Status: fixed

- **Found by:** the independent review of the changed fault tests.
- **Symptom:** The label is sent under both values, which together reveal as much as the higher alone. It needs an old copy of the disk, or one that stays full until the restart, and then a changed epsilon.
- **Cause:** [The epsilon is now stored at the first use](bug-unused-observations-keep-old-epsilon.md). Release 0.3.0 stored it at the first load, so only a copy from before that had the bug.
- **Fix:** Each load stores its epsilon as the observation's maximum. A lower value still applies until the first use, and a higher one no longer does. A label whose use is forgotten can get a lower epsilon, which reveals nothing more. A copy from before the first load is like a replacement, as in 0.3.0.
- **What failed first:** Rejected: asking the coordinator for the gateway's last update, which cannot name the labels; and a marker of an unclean stop, which a copy of a stopped gateway lacks.
- **Cost:** A raised `label_epsilon` does not apply to unused observations of plots with sensors, as in 0.3.0. One more column.
- **Test:** `tests/gateway/jobs/test_job_labels.py::test_used_label_keeps_its_epsilon_on_an_old_disk`
