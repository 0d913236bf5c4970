# Rounds stop while every replica's disk is full

Status: not reproduced

- **Found by:** one [benchmark](round-explanations.md), whose machine ran out of space.
- **Symptom:** a run stalled in round 75.
- **Cause:** no majority could store a blob, so nothing may be acknowledged. It would be a bug only if rounds did not resume.
- **Fix:** none is needed. `fault_schedules.py --seeds 2-2 --kinds fill_all_disks` filled all disks three times. Rounds resumed, and the checker found no violation. That is one schedule.
- **Test:** `tests/storage/test_blobs.py::test_write_to_a_full_disk_keeps_the_earlier_copy_and_leaves_no_file`, and that kind of fault
