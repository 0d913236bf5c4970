# `Summer` or `adjusted` between a stated zone and a remark on local time makes rows in UTC count as local time

Status: open

- **Found by:** the independent test of [the fix for common words](bug-title-words-override-stated-zone.md).
- **Symptom:** Under `TZ=Europe/Lisbon`, a summer row below `Time zone: UTC,Summer trial,local time is UTC+1` was read an hour early. Release 0.3.0 reads it correctly.
- **Cause:** A season or a word of conversion counts anywhere before the remark, whatever it describes.
- **Fix:** None yet. Left to try: refuse a title in which such a word is not next to the zone or the remark.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/csv_files/test_ambiguous_files.py::test_unrelated_season_or_adjustment_is_no_conversion`
