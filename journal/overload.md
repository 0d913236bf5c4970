# Overload

Real processes on a 32-core machine. `scaling.md` describes the first congestion collapse.

## A sustained flood

A real gateway has four check-in requests in flight, so more sensors mostly make requests larger. `overload.py` therefore floods from additional gateways, without retries.
One limit for the whole queue would refuse the round's updates as often as the flood, so the queue reserves room for updates and shares the remainder by gateway.
The single limit was not measured. At three times the capacity, 86% of the capacity was answered at first, and 69% once commits had become cheaper but refusals had not.

The benchmark's first round takes 87 s instead of 49. We suppose that 150,000 new sensors without energy mislead the forecast of an unknown fleet.

## A million sensors on one core per replica

We had believed the collapse fixed. With `--wake-window 10` it was not:

| commit | adds | result |
| --- | --- | --- |
| b3014a5 | | three runs side by side: one round of 162 s, and two unfinished after 330 s |
| 783ebd0 | a timeout of 15 s instead of 5; no check-ins queued behind a wait of 4 s | with 29 generator processes, the gateways had not connected after 195 s |
| 0aaed2c | probes back off and go to one standby; reads of etcd are spaced by their duration | connected within 120 s, but no round 130 s later |
| ca4a6e7 | probe and retry delays follow the owner's latency | 57.4 s, no takeover; one run, with 5 generator processes instead of 13 |

The CPU time per process showed the cause: standbys used as much as owners. Every `overloaded` reply had restarted a gateway's probe backoff, so probes and their
handshakes took over half of the core. The cost of the fix: an owner that freezes just after a slow or `overloaded` reply is abandoned after up to 15 s instead of 2.

The 15 s timeout equalled the gateway daemon's own, which cancelled a request before it could close a silent stream. Cancellation now closes it too.
