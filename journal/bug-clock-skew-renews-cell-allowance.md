# Each failover away from a replica with a fast clock gave every primary cell a new allowance

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** With one replica 2 days fast, a cell got jobs of 36 J against an allowance of 16.4 J. A leader whose date was past the end of the service life released the whole cell.
- **Cause:** The remaining life came from the leader's date, and a rise of it by a day counted as a new cell.
- **Fix:** Only a later declared end makes a cell new. The table also counts the life down by the elapsed times, and uses the longer of the two.
- **What failed first:** Rejected: never letting the remaining life fall faster than time passes, since one date of 1970 would then lock the cell for good.
- **Cost:** Two more columns in reports and checkpoints. A cell's very first report still rests on the leader's date.
- **Test:** `tests/coordinator/state/test_cell_dates.py::test_wrong_date_neither_restarts_the_count_of_a_cell_nor_changes_its_life`
