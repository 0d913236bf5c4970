# Faulty sensors and lost datagrams

## Implausible and stuck readings

Readings of -999 °C and 0% took a plot's risk from 0.398 to 0.03. The limits of the stuck rule come from the stand-in's year of real hourly weather:

| channel | longest runs of one value, in hours |
| --- | --- |
| temperature | 16, 11, 11 |
| humidity | 41, 19, 19, all at 100% |

So a rule of 12 hours would flag working sensors, and any rule flags fog unless saturation is exempt. Fog is when the risk is highest. We chose 24 hours and 12
readings, exempt from 97% up; that year then has no fault. A hygrometer that is stuck above 97% is [found after 14 days](bug-saturated-hygrometer-is-not-found.md). Until then it raises the risk, and does not lower it.

Excluding a sensor for any bad value would lose a day's forecast to one logger gap. Treating all bad values as missing would hide a dead sensor. A few therefore count
as missing and are named; the sensor is excluded when its newest row, or a quarter of its window, is bad.

## Lost datagrams

An offload counted as lost 2 s after its airtime, and RFC 7252 first retransmits after 2 to 3 s. A longer fixed timeout is not enough: 96,000 bytes are 94 blocks, and
each loss adds up to 3 s. Waiting for all of them would delay every real loss report. The timeout is now 4 s of silence, which each block restarts. Two consecutive losses
of one block still cause a report; the upload is accepted anyway, and the cost is one extra job.
