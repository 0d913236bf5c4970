# The final fault schedules

The runs are in progress; [the rules](group-schedules-check.md#the-second-reading) are those after the second reading.
