# The gateway's store of readings

## Problem

The gateway held one day of readings per sensor in memory, and rewrote them as one file each minute. Plot corrections, scores, incremental uploads and
sensors without firmware all need months. The target is 1,000 sensors and a year at 15 minutes: 35 million rows, or 420 MB raw, on one core and 200 MB of memory.

## Options

Only the last was built. The others were rejected by arithmetic.

| option | objection |
| --- | --- |
| everything in memory, as before | twice the memory limit |
| one SQLite row per reading | a job of 32 days makes 3,000 Python tuples, and a year 35,000 |
| one append-only file per sensor | late rows, replaced rows, eviction and a concurrent import each need a home-made protocol |
| **one SQLite chunk per sensor and day**, in the wire's row format | a write rewrites the day's chunk, which is 1.2 kB at 15 minutes but 1 MB at one reading a second |

A read is one index scan, a join of bytes and a NumPy view. Check-ins only queue their rows, and a thread commits every 10 s, so a slow card or an import's
lock never delays a reply. Reads merge the queue and use a second connection.

- **Channels are part of the key.** Refusing to start after a change of trainer would stop a gateway for a cache's sake, and reusing the rows would misread them.
- **No `quick_check` at start**, because it reads the whole file. Each chunk has a CRC instead, and the file is set aside when SQLite first reports damage.
- **The quota evicts the oldest day of any sensor.** An import that does not fit is refused whole, since it would evict itself.
- **No compression.** The measured file is 514 MB for 420 MB of rows, within the default quota of 1 GiB.

## Result

`benchmarks/mqtt_gateway.py`; the figures are in [mqtt-sensors.md](mqtt-sensors.md).
