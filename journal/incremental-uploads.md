# Incremental uploads

## Problem

Each offload radioed the sensor's whole history. With 64 days of hourly readings, a relay counted 20,775 bytes in 42 datagrams per round, for 12 new bytes.
The estimate must still cover the upload, with several gateways and after one has lost its disk.

## Options

Only the last was built.

| option | objection |
| --- | --- |
| the gateway replies with its newest time | Check-ins carry only the newest 512 bytes, so the store has gaps that this hides. A job would silently train on less. |
| the gateway keeps a gap-free span per sensor | More state to keep consistent with eviction, an old disk and imports. A corrected row in the sensor's file is never noticed. |
| the sensor declares a size per gateway | The planner needs another matrix, and the relaying gateway can verify only its own entry. |
| **the sensor claims a span with a CRC, and the relaying gateway verifies it before planning** | a read of the span at each check-in |

Neither side stores anything durable for it. A failed claim raises the estimate to `raw_bytes` before any job exists. An offload to another gateway is always
budgeted at `raw_bytes`, and still sends only new rows; if that gateway has lost its store, one job is lost. The limit travels in the decision, because a later
poll can declare more than the report that was planned.

A permanent mismatch, such as imported rows between the sensor's own, falls back to whole uploads. We accepted that, since the alternative deletes a grower's data.

## Result

`benchmarks/offload_bytes.py`, with real processes on a 2-core machine: UDP payload bytes of a repeated round, in both directions. Three alternating runs
gave the same counts.

| | 7053786 | 5858eb2 |
| --- | --- | --- |
| the offload: airtime request and upload | 20,098 | 200 |
| the check-in | 689 | 203 |
| the poll for the decision | | 194 |
| the whole round | 20,787 | 597, of which the sensor sends 400 |

This change alone gave 414 for the whole round. The poll came with the gateway's immediate reply. The first round is about 22,000 in both releases.
By arithmetic, omitting the OSCORE ID Context after the negotiation (72 bytes), single-precision floats (32) and a poll without the claim (20) would bring the whole round
under 500. We did not build that, because a restarted gateway needs the ID Context to start its rekeying.
