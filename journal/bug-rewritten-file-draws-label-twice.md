# A scouting row that gains or loses its UTC offset is randomized again on another gateway

Status: open

- **Found by:** reading the journal.
- **Symptom:** The two forms have different draws, which doubles that result's epsilon. One gateway that imports both keeps the first draw.
- **Cause:** The draw uses the written time of a row without a zone, and the instant of a row with one ([the options](label-key.md)).
- **Fix:** None yet. No function of the row alone is the same under a change of `TZ` and under a rewrite. Left to try: the key file records the farm's zone, or the draws that were made.
- **What failed first:** Drawing by the written time for every row was rejected: it would draw all released rows with an offset again on a replacement.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_row_that_gains_its_zone_keeps_its_draw_on_another_gateway`
