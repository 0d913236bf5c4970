# `Summer` or `adjusted` between a stated zone and a remark on local time makes rows in UTC count as local time

Status: fixed

- **Found by:** the independent test of [the fix for common words](bug-title-words-override-stated-zone.md).
- **Symptom:** Under `TZ=Europe/Lisbon`, a summer row below `Time zone: UTC,Summer trial,local time is UTC+1` was read an hour early. Release 0.3.0 reads it correctly.
- **Cause:** A season or a word of conversion counts anywhere before the remark, whatever it describes.
- **Fix:** It counts only if its phrase is all that separates the two, as in `UTC converted to local time` or `Time zone: UTC (in summer local time is UTC+1)`. Any other title with such a word and two offsets is refused.
- **What failed first:** Rejected on paper: reading those titles at the first offset, which misreads a conversion in other words.
- **Cost:** Release 0.3.0 accepts these files. They now need the zone in the column's heading, or a title with one offset.
- **Test:** `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
