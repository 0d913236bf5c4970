# A primary cell with a stuck gauge is overspent while only gateways of release 0.2.0 report it

Status: open

- **Found by:** reading the limits in the page on batteries. It was reproduced in the state machines, with that release's formula.
- **Symptom:** a cell with an allowance of 5 J got jobs for 10 J in four rounds.
- **Cause:** such a gateway reports the gauge's reading less the share of later days, and neither that the sensor is a cell nor its service life. With a stuck gauge, no job lowers that figure.
- **Fix:** none yet; upgrading one gateway that reports the cell ends it. Left to try: such a cell's figure rises exactly linearly with time, whatever its jobs cost, so keep its jobs charged while it stays on that line.
  A solar sensor with the same reports would be rationed too, but would go on training. Any other leaves the line, or is full.
- **What failed first:** nothing was built. An earlier argument that no fix is possible took that rationing for a stop.
- **Cost:** none.
- **Test:** `tests/coordinator/state/test_undeclared_cells.py::test_jobs_of_an_undeclared_cell_with_a_stuck_gauge_stay_within_its_allowance`
