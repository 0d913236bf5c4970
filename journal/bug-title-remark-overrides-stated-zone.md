# A title's export time makes rows in UTC count as local time

Status: fixed

- **Found by:** the independent test of the last fixes.
- **Symptom:** Under `TZ=Europe/Lisbon`, summer rows below `Time zone: UTC,Station 12,Exported at 10:00 UTC+1` were stored an hour early. Under `TZ=UTC` the file was refused. No release has this bug.
- **Cause:** [An earlier fix](bug-relaxed-zone-title-is-misread.md) took a remark's offset for that of a second season if any word preceded the remark.
- **Fix:** That holds only for a remark on local time after a word of conversion or season, such as `to` or `summer`. An earlier `not local` does not make the rows local.
- **Cost:** A conversion in other words is read at the first offset, as in release 0.3.0.
- **Test:** `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
