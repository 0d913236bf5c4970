# Enrollment, observations and the forecast

## Where secrets and slices live

A stolen gateway must be replaceable without visiting sensors, so it cannot hold their secrets. The operator's directory of sensor files is the source of
truth, and a gateway's database is derived from it.

- Recomputing a slice from the inventory on each import fails when a slice depends on the sensor's id: a replacement inherits its slice on one gateway and
  loses it on the next. So the sensor's file records the plot and the blocks.
- An import with the wrong directory would issue new secrets and lock out every deployed sensor. It is refused.
- A retired sensor's file is renamed, not deleted: a farm's second gateway still needs it for `sensor replace`, and no import reads it.

## Time

A sensor has no clock, but labels arrive days late and must be joined to readings. Ages would have to be rewritten at each hop, so the check-in reply
carries the gateway's time and rows carry Unix seconds.

A new sensor has no readings from the days of its plot's last scouting. It would have paid for a job without examples in every round until the next
scouting. The check-in now states the oldest reading, and such a sensor sits out with `no_labels`.

CSV times without an offset are local. UTC would give one result on every machine, but would shift a scout's afternoon against the sensors' true times.
`01/02/2025` is refused unless another date in the column shows the order.

## The forecast

It is computed per request from the cached model and the readings on check-ins: 81 ms of CPU for 1,000 sensors, on a thread. Recording costs 31 µs a
check-in. Predicting on each check-in would add its 81 µs to the wake storm for a page that may never be opened.
Readings are saved once a minute and on exit, without fsync: sensors resend them, and a gateway's disk is an SD card.

`forecast_port` is off by default, because the server has no authentication.

The tutorial's test restarts the gateway with the replicas stopped. It caught the server answering with an empty list of plots before the gateway had loaded
its sensors. Requests now wait for that.

## Variants of the CSV files

We ran 194 generated variants of three small files through the readers, and 122 gave the expected result at once.

- Two ordinary forms were refused and are now read: `99.2%` in a percent column, and `NaN` or `n/a` as a missing reading.
- The other refusals name their cause: spreadsheet date serials, `#DIV/0!`, total and unit rows, control characters and no-break spaces in ids.
- The machine's time zone changed the result silently. `gateway observations import` now names the zone that it used.
- Ids stay text, so `south.` is not `south`. That command lists plots that match no sensor.
