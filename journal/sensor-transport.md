# The sensor transport

## Problem

Each exchange costs a sensor energy, the stand-in runs hundreds of sensors on two cores, and firmware needs a protocol that
existing CoAP stacks speak.

## UDP and TCP

CPU of both ends in one process, in ms, with OSCORE, on real loopback sockets. Three runs each on a busy 2-core machine, hence the spread.

| transport | small exchange | 96,000-byte upload |
| --- | --- | --- |
| UDP, AES-CCM, 94 blocks | 1.2 to 1.4 | 137 to 181 |
| UDP, A128GCM | 1.2 to 1.9 | 98 to 216 |
| TCP, AES-CCM, 2 blocks | 1.2 to 1.4 | 2.6 to 5.2 |
| TCP, A128GCM, 1 message | 0.6 to 1.0 | 0.9 to 2.7 |

The cost is per message, not per byte. Both transports stay: UDP with AES-CCM is what devices have, and TCP with A128GCM is for the stand-in.

## Airtime

Reasoned, not measured:

| option | exchanges per transfer | a sensor that dies |
| --- | --- | --- |
| grant and release | 1, with the receiver on while it waits | blocks the channel until a timeout |
| poll until free | unbounded | the same |
| reservation: the reply names a start time (chosen) | 1, then sleep | wastes only its own interval |

With grants, each hand-over would also add the process's scheduling delay, which a time scale of 40 multiplies. The price of
reservations: a transfer that overruns overlaps the next, and a sensor that is asleep until its interval uploads even if the round closed meanwhile.

An upload is answered `received` at once. Holding the reply until `saved` would keep the radio on for the job queue, up to a minute.
The final state rides on the next check-in reply, at no extra exchange.

## Several gateways

The job's gateway may not have relayed the decision. Checking in again through it would add an exchange and a backhaul round trip to the
job. Instead it admits any enrolled sensor, once per round, into a queue bounded by its capacity. The coordinator refuses an unassigned update.

## Libraries

- aiocoap 0.4.18's `Block1Spool` holds ten transfers: of 30 interleaved uploads, 20 got 4.08. It compares its size limit with one block: with a limit
  of 4,096 bytes it took 2,000 blocks of 1,024. `gateway/coap/blockwise.py` keeps one transfer per sensor within 64 MiB.
- From aiocoap's source: it binds with `SO_REUSEPORT`, so a second gateway on one port would take part of the traffic, and its TCP
  client opens one connection per concurrent first request. We bind exclusively first, and connect under a lock.
- cbor2 decodes tags without a bound: a 200 kB rational took 0.75 s of CPU on the event loop. Tags are refused before decoding.
- pycddl 0.6 rejected valid vectors (a float for `number`, nested arrays). zcbor validates the CDDL instead.
- Debian 12's libcoap 4.3.1 has no OSCORE, hence `unprotected_port`. libcoap 4.3.5, built from source, passes the same transfers with
  OSCORE over UDP and TCP (`COAP_CLIENT=... pytest tests/gateway/coap/test_libcoap.py`).

## A thousand sensors

The first run of `benchmarks/gateway_load.py --policy batch` over UDP had a check-in p99 of 49 s, although the gateway used at most 0.57
cores. `batch` tells every sensor to poll at the same instant, and the kernel counted 5,959 receive-buffer drops, which CoAP repairs with
exponential backoff. One run each of one round, on a 2-core machine with varying other load:

| receive buffer | dropped datagrams | check-in p50 | p99 |
| --- | --- | --- | --- |
| Linux's default, 208 KiB | 1,012 | 0.59 s | 8.3 s |
| 2 MiB requested | 0 | 0.20 s | 1.6 s |

UDP needs 160 MB against 108 MB for TCP. The likely cause, not profiled: aiocoap keeps each exchange for 247 s to answer duplicates.
