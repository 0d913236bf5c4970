# A primary cell with a stuck gauge is overspent while only gateways of release 0.2.0 report it

Status: no fix possible

- **Found by:** reading the limits in the page on batteries. It was reproduced in the state machines, with that release's formula.
- **Symptom:** a cell with an allowance of 5 J got jobs for 10 J in four rounds.
- **Cause:** such a gateway reports the gauge's reading less the share of later days, and neither that the sensor is a cell nor its service life. With a stuck gauge, no job lowers that figure.
- **Fix:** none in this release; upgrading one gateway that reports the cell ends it. A solar sensor whose harvest replaces each job's energy sends the same reports: a level that rises slowly, whatever its jobs cost.
  Any limit that protects the cell would therefore stop that sensor too, and gateways of 0.2.0 are promised to go on training. Waiting shows no difference until the cell is empty.
- **What failed first:** nothing was built.
- **Cost:** none.
- **Test:** `tests/coordinator/state/test_undeclared_cells.py::test_jobs_of_an_undeclared_cell_with_a_stuck_gauge_stay_within_its_allowance`
