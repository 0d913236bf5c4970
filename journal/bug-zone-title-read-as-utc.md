# Any title that mentioned UTC was read as UTC

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** `UTC + 10 hours` or `local (not UTC)` put times up to 10 hours off, and outranked `TZ`.
- **Cause:** The offset after `UTC` was optional, so whatever the pattern did not understand meant zero.
- **Fix:** More spellings of an offset are parsed. A statement that negates UTC, leaves a number unexplained, has two offsets, or names a region or summer time yields no zone. The file then needs a `TZ` that fits it.
- **What failed first:** Allowing only a list of words was rejected: titles go on with a station or an interval, and those files load correctly. The first pattern skipped `UTC` after a slash, for `Etc/UTC`, and so missed `UTC+1/UTC+2`.
- **Cost:** `(UTC-07:00) Arizona` now needs `TZ`. The qualifiers are English.
- **Test:** `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
