# A device that is moved while the gateway's clock is wrong takes its former plot's history with it

Status: open

- **Found by:** the independent test of the forecast's fixes.
- **Symptom:** `sensor retire` ran with a slow clock, and the id was then imported on another plot. The former plot's risk fell from 0.85 to 0.19.
- **Cause:** The retirement's time divides the [placements](sensor-placements.md). Until the cluster has answered since the boot, it is that of the gateway's own clock. By reading, a fast clock makes the gateway discard the moved device's readings until that time.
- **Fix:** None yet. Left to try: bound the time from below by the id's newest stored row, and correct it by the clock's offset at the next contact with the cluster.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_move_under_a_slow_clock_leaves_the_history_with_the_former_plot`
