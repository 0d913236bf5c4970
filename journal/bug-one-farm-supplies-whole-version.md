# One farm's gateway can supply a whole version

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** a gateway that reconnected and released its offers got new ones, and then sent updates for all: 12 of a quorum of 12, with a limit of 4.
- **Cause:** the limit counted jobs by their phase. An offer that is released on a later connection loses its phase, but its update is still accepted, since it may have been handed over.
- **Fix:** the limit counts by `update_slots`, the column that decides whether an update is accepted. A further job for a sensor that already counts takes no allowance, so an honest gateway that restarts keeps its share.
- **Test:** `tests/planner/test_farm_limit.py::test_offers_released_on_a_later_connection_still_count_against_the_limit`
