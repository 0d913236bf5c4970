# The planner may sort a NaN after random reports

Status: not reproduced

- **Found by:** a run of random, well-formed reports against a pilot.
- **Symptom:** NumPy warned of an invalid cast in `sort_within_groups` (`planner/arrays.py`). The run's seed is not known.
- **Cause:** unknown. A NaN or a negative infinity in `values` would give that warning, and a wrong order.
- **Fix:** none. Ten further runs of 60 to 100 s, with 1 to 25% extreme values and with such warnings as errors, logged no error.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** none.
