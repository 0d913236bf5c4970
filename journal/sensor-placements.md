# Which plot a stored reading describes

Readings are stored by sensor id. A [replacement](bug-replace-drops-plot-corrections.md) therefore lost the plot's history, and a
[reused id](bug-job-trains-on-retired-sensors-rows.md) inherited another plot's.

`farm.sqlite` now records the id, the plot and the time whenever a sensor is removed, or its record is overwritten with another secret of the same key generation.
Those times divide an id's series into *placements* (`gateway/store/placements.py`).

| reader | rows |
| --- | --- |
| corrections, the version check, scores | every placement on a plot that has a sensor |
| the risk | the id's rows since it last left another plot |
| a job | the sensor's upload, and older stored rows since the id's last retirement |

The last placement of an id that is not reused has no end, so a wrong clock at its retirement loses nothing. A device with a reused id may send rows from before the
retirement. Its job uses them, but they are not stored, because they would enter the former plot's history. Its uploads are whole until those rows leave its span.

| option | why not |
| --- | --- |
| Rename or delete the series at the retirement | Two databases would have to change at once, and a running gateway queues rows for 10 s. |
| End a placement at the newest stored row | That queue can hold a device's whole first upload. It serves only as a bound [under an unconfirmed clock](bug-wrong-clock-retirement-mixes-plots.md). |
| Treat a changed `plot_id` as a move | It is as likely the correction of a wrong or renamed plot, which would then lose its history. The import says which reading it takes, and a move is a retirement. |
