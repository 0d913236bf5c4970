# A zone within a sentence of a title is ignored

Status: fixed

- **Found by:** the independent test of the farm's fixes.
- **Symptom:** Under `TZ=UTC`, `Times are in CLST throughout` and `Timestamps: UTC converted to local time: UTC+2` were read as UTC, as in release 0.3.0.
- **Cause:** [Two exemptions](bug-some-files-of-0-3-0-are-refused.md) were too wide: any capitals before a word, and a remark anywhere after an offset.
- **Fix:** The capitals must follow a bracket and not end in ST or DT. A remark counts after `local`, [or after a word of conversion or season](bug-title-remark-overrides-stated-zone.md).
- **Cost:** `Times are in EXACT minutes` is refused.
- **Test:** `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
