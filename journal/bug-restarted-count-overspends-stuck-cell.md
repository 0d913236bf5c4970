# A primary cell with a stuck gauge is overspent after a restore, 30 days of silence or a dip of its gauge

Status: fixed

- **Found by:** reading the limits in the page on batteries.
- **Symptom:** in the battery table alone, a 3,000 J cell whose gauge stayed at 100% was given 1,500 J more than it held, if its count started again halfway through its life.
- **Cause:** a count that starts again took the gauge's reading for the charge, although the lost count had shown that the gauge was stuck.
- **Fix:** the gateway also reports the length of the service life. A count that starts within it, or after a rise of the gauge, assumes that the cell has been used evenly since its installation. At first, the next fall of the gauge ended that assumption, [which a dip defeated](bug-small-gauge-dip-overspends-cell.md).
  A gateway of release 0.3.0 does not send the length, and one of 0.2.0 does not even say that a sensor is a cell, so the coordinator cannot protect their cells this way until they are upgraded.
- **What failed first:** rejected by reasoning: never forgetting a silent cell, which keeps retired ones for years and does nothing for a restore; and keeping the assumption after the gauge has fallen, which would never release what a cell has really saved.
- **Cost:** a cell that is fuller than even use would leave it trains at only the even rate; see `mixed_batteries` in [job terms](job-terms.md#cost). One more field in `Battery`, and one more column in the log's reports.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_cell_with_a_stuck_gauge_lasts_its_service_life_although_its_count_starts_again`
