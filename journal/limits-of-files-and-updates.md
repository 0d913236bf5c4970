# Limits of CSV files and of updates

## Files that can be read in two ways

Each has a twin with the same bytes that is read correctly, and that is far more common. Refusing one would refuse the other.

| file | its twin | what is done |
| --- | --- | --- |
| a summer on standard time | a summer on local time | A note names the zone. A file that spans a change of the clocks shows which it is. |
| dotted dates with the month first, and no day above 12 | the same dates with the day first | It is refused if the month-first reading gives closer dates, and otherwise read with a note. |
| Fahrenheit below about 40 under a Celsius heading | a warm day in Celsius | Days with a higher mean are refused. |

## What an update reveals

An update is a gradient, so it is a sum of the features of its observations, each with a factor. With few observations, the sum can be solved for them: a day's wet hours and mean temperature, or the raw inputs of a custom model.
The coordinator must read a batch to bound it, and a farm can have one sensor. Noise on the features would bias the model, and secure aggregation would remove the limit on each farm's weight and the audit. Neither was built.
