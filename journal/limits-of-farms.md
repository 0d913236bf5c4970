# Limits on the farm

These are arguments, not measurements.

## A sensor that loses its stored round can run a job twice

A sensor that never heard its decision, and one that started the job, browned out and lost its flash, both poll again. The gateway must repeat the decision for the first, or every lost reply would cost a job.
It limits the harm: each repeated hand-over is priced on the fresh gauge, and after the first upload every step of a second job is refused as `duplicate`. So the update counts once.
What remains is energy that a coarse gauge does not show. Only the sensor knows that it has spent it.

## A sensor trusts a stolen gateway until it hears the replacement

A sensor hears only gateways, and the stolen one has every key that it had. So a theft looks like a backhaul outage, in which the sensor must go on sending readings for the forecast.
A lease signed by the cluster would bound that time, but would end the forecast in a longer outage, and needs a clock that the gateway does not set.

## After a reboot without the backhaul, a gateway has only its own clock

Without a clock battery, a minute and a week without power leave the same disk. Sensors take their time from the gateway, and the network server often runs on it, so neither is a witness.
Showing no risk would end the offline forecast, so the page says that its clock is unconfirmed. Nothing is dropped for that clock: see [readings](bug-slow-clock-drops-check-in-readings.md),
[retirements](bug-wrong-clock-retirement-mixes-plots.md) and [label keys](bug-new-label-key-wrong-clock-draws-twice.md).

Readings of that period keep their times. Shifting them at the first contact was rejected: a row does not say which clock stamped it, and the sensor would send it again under its first time.
`sensor replace` starts a cell's service life on that clock; an import with `installed_on` corrects it.

## A trainer's changed code is not detected

Whether two programs compute the same updates is undecidable. Two approximations were rejected:

| check | misses | refuses wrongly |
| --- | --- | --- |
| a digest of the module | a change in what it imports or reads | a changed comment, on every gateway until all have it; firmware in another language |
| the result on a fixed sample | a change outside the sample | rounding that differs between processors |

So the name is the identity, and a change of meaning needs a new one.

## A broker drops QoS 0 uplinks while the gateway is down

The publisher's QoS bounds the subscription's, and a gateway that is down can ask for nothing. [The broker's settings](mqtt-sensors.md) that prevent the loss were measured and are in the guide,
and the gateway logs `uplinks_not_queued` until one is set.

## Acknowledged uplinks have one copy

Readings must not leave the farm, and a farm has one gateway. Never acknowledging would keep the broker's copy, but a broker sends nothing more once its in-flight limit is reached.
A second gateway that subscribes has a second copy.
