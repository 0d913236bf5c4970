# Common words in a title make rows in UTC count as local time

Status: fixed

- **Found by:** the independent test of [the fix for remarks](bug-title-remark-overrides-stated-zone.md).
- **Symptom:** Under `TZ=Europe/Lisbon`, summer rows below `Time zone: UTC,Station in Porto,local time is UTC+1` were read an hour early. Release 0.3.0 reads them correctly.
- **Cause:** `in`, `to`, `as`, `from` or `local` anywhere before the remark counted as a conversion.
- **Fix:** A preposition counts only directly before `local`, and `local` alone only before the offset. Words such as `converted` and `summer` still count anywhere.
- **Cost:** A conversion in other words is read at the first offset, as in release 0.3.0.
- **Test:** `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
