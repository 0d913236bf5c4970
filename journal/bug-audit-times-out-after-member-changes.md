# `audit` took minutes on a short log with many partitions

Status: fixed

- **Found by:** the fault schedules with seeds 31002 and 31042.
- **Symptom:** After a growth to ten partitions and about 35 rounds, it did not end within 120 s. It did not hang.
- **Cause:** It read blobs one at a time, and each read waits for the metadata store. For every round, a partition without later updates was also listed from its head: in 20 rounds, one segment was read 20 times.
- **Fix:** Each task gets logs that end just after its rounds, and up to eight rounds are read at once. Both seeds then passed once, on 14 cores, with 6,000 and 7,200 reads in under a minute.
- **What failed first:** With only the repeated listing removed, both seeds still timed out, on 10 cores. That many reads take over 120 s at the measured 21 to 25 ms each.
- **Cost:** The audit holds the sums of up to eight rounds, whatever the partition count.
- **Test:** `tests/audit/test_auditor.py::test_log_without_updates_is_not_read_again_for_every_round`, `tests/audit/test_auditor.py::test_reads_of_different_rounds_overlap`
