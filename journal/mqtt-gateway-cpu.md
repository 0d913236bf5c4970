# The CPU of an MQTT gateway's round

`mqtt_gateway.py --rounds 5 --period 20`: 1,000 sensors with a year of readings. Release 0.3.0 took 4.0 to 7.5 CPU-seconds a round, and 0.4.0 took 9 to 20.

## Where it went

A profile of the time under the interpreter's lock, over 30 s:

| work | share |
| --- | --- |
| reading and screening the windows behind observations, for the forecast's check and for jobs | 43% |
| check-ins and polls | 19% |
| fitting and evaluating three versions | 8% |

Release 0.4.0 began to screen each window with three days of context on both sides, to find a stuck run that lies mostly outside it. That was three queries and a screening for each of 21,000 windows, at every new version.

## Changes

None removes a check. A seeded test compares the rows with those of the earlier method, on readings with stuck, saturated, implausible and missing runs.

| change | gain |
| --- | --- |
| All windows of a sensor are read in one query, with a margin of 6 h, and screened together. Only a window with a run that reaches the end of its margin, and could be stuck, is read again with the whole context. | With the next two: from 15 to 19 s a round to 5.4 to 6.9 |
| The fits of the last four versions are kept by a digest of their inputs, so only the new version is fitted. A fit with an error is repeated. | 0.5 s for each fit that is not repeated |
| [MQTT sensors get offers](bug-mqtt-sensors-get-no-offers.md), and poll less. | not measured alone |
| Observations are read once per plot, and the search for runs ends early if none has 12 rows. | collecting the evidence: 2.3 to 1.4 s |
| A sensor's screened windows are kept while the checksums of their days are unchanged. Windows that need the whole context are never kept. | collecting the evidence: 1.4 to 0.8 s; about 30 MB stay in memory |

Rejected: reusing the evidence for five minutes without a test. It would have lowered this benchmark's figure, and gained nothing at a period of 15 minutes.

A mistake: the single query first ignored a job's `max_readings_bytes`, and read up to 4 MiB. An existing test of the peak memory found it.

## Results

Real processes, old and new alternately, on two cores that other benchmarks shared. The first round of each run includes the start, and is left out.

| run | before, CPU-seconds per round | after |
| --- | --- | --- |
| 1 | 14.8, 14.7, 17.0, 15.7 | 5.2, 4.9, 4.3, 6.5 |
| 2 | 18.7, 17.6, 17.2, 15.6 | 4.9, 5.1, 4.3, 6.7 |
| 3 | 16.8, 16.1, 17.1, 17.1 | 4.4, 5.0, 4.0, 6.8 |

The peak memory rose from 155 to 171 MB. The goal of 4 s is missed by about one. What remains is spread out: 2.0 s on the event loop for check-ins and jobs, 0.6 s for the new version's fit, 0.5 s for the evidence,
0.5 s for the forecast and 0.3 s for the uplinks. Why the last round takes 2 s more is not isolated.
