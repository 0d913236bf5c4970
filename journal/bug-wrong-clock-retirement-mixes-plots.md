# A device that is moved while the gateway's clock is wrong takes its former plot's history with it

Status: fixed

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** `sensor retire` ran with a slow clock, and the id was then imported on another plot. The former plot's risk fell from 0.85 to 0.19. With a fast clock, the new plot had no risk.
- **Cause:** The retirement's time divides the [placements](sensor-placements.md). Until the cluster had answered since the boot, it was that of the gateway's own clock.
- **Fix:** Such a retirement also records the id's newest stored reading and the boot clock. That reading bounds a slow time, and replaces a future one. The first contact in the same boot gives the exact time, and in a later boot makes the bounded one final.
- **What failed first:** The newest reading alone was rejected: a bundle never has the cluster's time, and a right clock also covers readings that are imported later.
- **Cost:** Three more columns in `farm.sqlite`.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_move_under_a_slow_clock_leaves_the_history_with_the_former_plot`, `tests/gateway/forecast/test_retirements.py::test_move_under_a_fast_clock_gives_later_readings_to_the_new_plot`, `tests/gateway/forecast/test_retirements.py::test_first_contact_makes_the_time_of_a_retirement_final`, `tests/gateway/forecast/test_retirements.py::test_second_move_under_a_slow_clock_keeps_the_order_of_the_plots`
