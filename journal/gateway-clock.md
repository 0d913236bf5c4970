# The time of day on a gateway

## Problem

A gateway whose clock was three days slow hid its newer readings as "ahead of the clock", and showed the risk of three days ago as current. It also set its sensors' clocks wrongly.

## Options

| option | outcome |
| --- | --- |
| require NTP, and warn | Release 0.2.0 did that. The page stays wrong. |
| set the system clock | needs a privilege, and fights an NTP client |
| store an offset from the system clock | wrong again after the next step, until the next contact |
| **store an offset from the boot clock** | right at once after a step, also while the backhaul is down; `clock.json` shares it with commands until a reboot |

Trusting the answering replica would let one replica's wrong clock, which the fault model allows, restamp the readings of a third of the farms. So a time that differs from
the gateway's by over a minute is confirmed with `/health` on a majority of the replicas. While the clocks agree, that costs nothing.

A clock that is far behind also made new certificates "not yet valid", so the gateway could not ask for the time. New certificates are valid from 1970. The roots of an existing cluster keep their dates.

## What remains

After a reboot without backhaul, only the system clock is known. The page says so.

## Health

The clock's offset, the free disk and the load go to the cluster in `Declare`. One declaration per round would add 7,500 log entries to each round of a million sensors. One every six hours, during a round, adds about 310,
and a change that needs an operator is declared sooner.
