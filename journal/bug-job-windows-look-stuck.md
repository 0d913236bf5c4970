# Every job of a working hygrometer fails if its plot was last scouted over two weeks ago

Status: fixed

- **Found by:** the independent test of the farm's fixes.
- **Symptom:** With 100% each night and scouting 16 days earlier, each offload failed with "stuck at 100". Release 0.3.0 trains.
- **Cause:** A job's rows are windows around its observations, and the gap between two counted as a repeated value. That was rare before [saturated values could be stuck](bug-saturated-hygrometer-is-not-found.md).
- **Fix:** A gap of 24 hours or more adds 3 hours to a run.
- **What failed first:** Rejected: ending a run at such a gap, since a channel with daily readings could then never be stuck.
- **Cost:** A saturated channel with one reading a day is not found.
- **Test:** `tests/learning/test_plausibility.py::test_gap_between_the_windows_of_a_job_does_not_make_a_channel_stuck`
