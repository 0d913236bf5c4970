# Batteries that cannot recover

## Problem

Release 0.2.0 ignored how full a battery is. In a simulated fleet with half of its 30 kJ batteries at 0.1%, on links 5% faster than the full ones, the nearly
empty half got 3,221 of 3,458 jobs. A primary cell's allowance was computed on the gateway as the charge above a straight line from full to empty. With a
whole-percent gauge, that repeated 16.5 J in every round while the gauge read 100%, and then gave nothing for 17 days. `simulate` had a second, different rule,
and the coordinator never saw the real charge.

## Where the count lives

| option | result |
| --- | --- |
| the gateway counts jobs in its database | Not built. The count is lost with the SD card, a sibling has its own, and a fast clock releases energy. |
| the battery is part of the sensor's profile | Not built. The meaning of `energy_j` depends on the relaying gateway's release, so a profile that outlives a change of gateway would let a 30 kJ charge pass as a budget. |
| **each check-in states its battery; the ledger counts** | Chosen. One byte for an ordinary sensor, 28 for a cell. The end of the service life is a date, so no gateway clock is involved. |

The ledger stores a cell's allowance where it stores any other sensor's reported energy, and debits a job when a report settles it. Budgets, offers, releases,
the guard and the audit therefore needed no rule for cells. An offer that is never released counts as spent.

## The allowance

- The straight line assumes that idle use fits below it. A cell that is below the line with energy to spare never trains, and one above it whose idle use needs everything does.
  The surplus over the remaining idle use has neither error.
- A whole gauge step is subtracted, not half: the inventory does not say whether a gauge rounds to the nearest step or up. It costs 1.7% of the surplus in the manual's example.
- Four messages a round are set aside, although the measure assumes two, because a sensor that polls sends more.
- Carrying the count across a fall of the gauge would be tighter for a stuck gauge. But estimates exceed real costs (drop-outs, unreleased offers), and the error would accumulate for years. So each new low restarts the count.
- Our first version used the newest reading with that count. A gauge that alternates between 99% and 100% then overspent a 3,000 J cell by 16 J in a year. It now uses the lowest reading.
  A rise of over 5% still restarts the count, or one frosty night would end a cell's training for good.

## Last resort

Sensors do not declare a harvester. The planner's `income_w` follows the last few rounds, so it would call every solar sensor a last resort at night. A daily mean is zero for
a store that fills each day. The table keeps the peak of the job-free rise instead, both decaying over a day. In a sensor's first day there is no evidence either way, and the nearly empty
battery must be spared from round 1. Assuming a day's idle use separates the two cases: 29 J against a deficit of at most 4 J for the reference sensor, 4.8 J against 5,970 J for the battery.

## Results

`benchmarks/battery_wear.py`, seeds 501 to 503, which no tuning used, at commit 7661068.

| case | result |
| --- | --- |
| `half_empty`, simulated | 0 of about 3,570 jobs on nearly empty sensors, and 12 of 12 rounds, on each seed |
| `half_empty_real`: 120 sensors and three replicas as real processes, seed 501 | 1 of 464 jobs, and 12 of 12 rounds |
| `mixed_batteries`, simulated | 288 of 288 rounds and `shortened_life_count` 0 on each seed; p99 round delay 55.8 to 57.2 s |
| `month`, simulated: 40 new cells with whole-percent gauges, five weeks | every cell ran at least 52 jobs, of 55 to 75 J in all, in every week, and no life was shortened. The allowances are the limit, and 3,048 to 3,097 of 3,360 rounds published |

At commit b5f8c61, seeds 511 to 513 gave the same counts of nearly empty jobs, rounds and shortened lives on `half_empty` and `mixed_batteries`.
