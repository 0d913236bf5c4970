# A scouting row that gains or loses its UTC offset is randomized again on another gateway

Status: fixed

- **Found by:** reading the journal.
- **Symptom:** The two forms have different draws, which doubles that result's epsilon. One gateway that imports both keeps the first draw.
- **Cause:** The draw uses the written time of a row without a zone, and the instant of a row with one ([the options](label-key.md)).
- **Fix:** No function of the row alone is the same under a change of `TZ` and under a rewrite. So each import lists its times, and whether each stated a zone, in `<farm>.labels.json` beside the key. Another gateway stores that form first. Rows of earlier releases are listed at their gateway's next import.
- **What failed first:** Drawing by the written time for every row was rejected: it would draw all released rows with an offset again on a replacement. So was a list inside the key file, which a gateway of 0.3.0 would refuse.
- **Cost:** A second file to keep with the key.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_row_that_gains_its_zone_keeps_its_draw_on_another_gateway`
