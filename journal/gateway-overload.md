# A gateway that is short of CPU

## The problem

`gateway_load.py --sensors 4000 --replicas 1 --goodput-bps 50000000 --train-s 10 --cpu-fraction 0.15` stops the gateway for 85 ms of every 100. The quorum is 1,000, nearly all local jobs, and the round closes after 114 s.
The gateway started over 1,200 jobs a round and finished almost none.

1. The socket's buffer is first in, first out. A local job takes about eleven exchanges, one after another, and each waited 20 to 70 s behind the check-ins and their retransmissions.
2. The gateway handed over offers whatever its backlog, and the planner replaced the overdue jobs, so delay made more work.
3. A check-in reads the store four times, to screen the sensor's readings and to compare them with the stored ones.
4. The forecast's refit runs in a thread. In one profile it took half of the gateway's CPU during a round.

## The design

- **Requests leave the sockets at once** (`coap/request_queue.py`), before CoAP's message layer. A retransmission of a waiting request is dropped there. The key id of an OSCORE request is not encrypted,
  so those of sensors with a job can go first, with one other request after every eight. A forged id gains only that priority. The queue has 32 MB, of which other requests may fill half.
- **The signal is the wait itself:** 16 requests, one of them older than 1 s. It needs no setting, and a single stall does not trigger it.
- **An overloaded gateway starts no job** (`round/overload.py`). Each sensor gets a time to poll, four requests' worth of service after the previous one. The report carries that time, so the planner needs no new message.
  Once the first 60% of the round is booked, the others get a final `no_capacity`, and their offers are released.
- **A postponed check-in only queues its readings.** The screening follows at its poll, so no job runs unscreened.
- **The forecast's background work waits** from 120 s before a round until its end, if the gateway was overloaded in one of the last two. A request for the forecast is still served.

| rejected by reasoning | why |
| --- | --- |
| an unprotected 5.03 before decryption, which is the cheapest answer | The gateway executes only consecutive sequence numbers, so the next request would need a new negotiation. |
| a protected 5.03 | The sensor retries after 5 s, and about three more times within the overload. |
| a queue behind the message layer | aiocoap acknowledges a request that waits 0.1 s, and the separate response then needs another acknowledgement. |
| a final sit-out for every sensor during the overload | The gateway would idle for the rest of the round, and a single farm would always lose it. |

## Results

Real processes, with the gateway on one core of a 32-core machine, and the sensors and the replica on another. Each entry is one round.

| | jobs assigned | updates | closed after, s | a check-in's wait: median; p99, s |
| --- | --- | --- | --- | --- |
| before | 1,324; 1,272; 2,430 | 106; 0; 0 | 114, abandoned | 20 to 33; 66 to 89 |
| after | 1,062; 732; 1,099 | 1,002; 729; 1,004 | 91; 114, abandoned; 95 | 3 to 6; 12 to 16 |

Those are three rounds of one run each. Further runs of one round, on a busier machine, finished 2 of 1,287 jobs before the change, and 319 of 319 and 575 of 575 after it.
Those rounds were abandoned, and a check-in's median wait after the change was 21 and 4 s. A third run of the old code printed no round, for an unknown cause.
With its whole core, the gateway publishes after 15 s and 12 CPU-seconds, so 15% is about a fifth of what it uses.

In a published round, the jobs without an update are those still running at the quorum.
A run in which other processes left the gateway 9% of the core finished 63 of 79 jobs: its 16 offloads of 94 blocks each did not end, and check-ins waited 33 s.

With only the queue and the postponement, at 9% of a core, 48 of 49 jobs finished, but fewer than half of the sensors were answered: a check-in cost too much. With the cheaper check-in, at about 10%,
108 of 108 finished and all were answered. The parts were not measured apart otherwise.

## What remains

- Sensors still listen for seconds, because 4,000 check-ins of about 1 ms each exceed 15% of a 30 s window. Most of that millisecond is aiocoap's.
- The planner is not told the gateway's rate. It learns only the poll times, so a round with a short deadline can miss its quorum.
- A trainer that is slower than `job_cpu_s` is not noticed by this queue; only `capacity` limits offloads.
- The first overloaded round can still meet a refit of the forecast.
