# A scouting result that lost its zone stays at its old time after `TZ` is corrected

Status: fixed

- **Found by:** the independent test of the farm's fixes.
- **Symptom:** One row was stored at two times, and `observations delete` left one of them. No release has this bug.
- **Cause:** The [earlier form that keeps its draw](bug-rewritten-file-draws-label-twice.md) was stored as an observation of its own.
- **Fix:** That row is marked, and is removed once no imported row has its plot and time.
- **Cost:** One more column in `farm.sqlite`.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_earlier_form_of_a_time_does_not_outlast_a_corrected_zone`
