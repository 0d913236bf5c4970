# A file in HST, AKST or MEZ was read in the machine's zone

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Times were up to 10 hours off, with only the general note.
- **Cause:** A fixed list named the abbreviations that were compared with the local zone.
- **Fix:** Every abbreviation of the zone database counts, and so do capitals of that shape where a zone is expected. German and generic American ones map to the database's.
- **What failed first:** The shape alone also matches `ALT` and `FT` in a title, so it counts only after `in`, `are`, `zone`, `time` or a bracket.
- **Cost:** A file with capitals in its time heading loads the zone database once.
- **Test:** `tests/csv_files/test_time_zones.py::test_text_that_may_name_a_zone_needs_the_option`. [Titles are no longer interpreted](csv-titles.md).
