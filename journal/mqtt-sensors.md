# Sensors without our firmware

## Problem

LoRaWAN nodes cannot speak CoAP with OSCORE, but their network server publishes decoded uplinks over MQTT.

## Choices

- **The gateway plays the sensor.** It sends its own `SensorService` a check-in and an empty upload, with a profile whose offload is free and whose local job is
  unaffordable. The coordinator needed no change. A new sensor kind in the protocol would show a truer budget than 1,000,000 J, at the price of a case in every policy.
  The report's sequence number is the round id, so two gateways and a restarted one agree on the order without a clock.
- **Check-ins are spread over the usual 30 s.** The first version sent them at the opening. By argument, not measurement, that lets such sensors take the quorum
  before any other has woken.
- **An explicit `--mqtt`.** Treating each sensor as such once it is heard would need no option, but a restarted gateway would skip rounds until each sensor's next uplink.
- **paho-mqtt, not aiomqtt.** We installed aiomqtt 2.5.1 first. It has no manual acknowledgement, so a crash or a full disk would lose readings that the broker had
  already deleted. paho 2 has `manual_ack`. One commit covers all messages that arrived during the previous one.
- **MQTT 3.1.1**, because The Things Stack documents only that version, and only QoS 0.
- **Time and duplicates.** The key of a reading is the network server's time of reception, so redelivery and late delivery need no further logic. A frame counter would
  reset at each join. A frame that the network server itself reports twice, with different times, is stored twice.

The formats were checked against ChirpStack's "Event types" page and `UplinkEvent` in `chirpstack_api` 4, and The Things Stack's "Data Formats" and "MQTT Server" pages.
The tests publish messages of those shapes to Mosquitto. Neither network server was run.

## Result

`benchmarks/mqtt_gateway.py`, with real processes: a gateway pinned to one core, 1,000 sensors, a year at 15 minutes, and one uplink per sensor and round.
Single runs on a busy 2-core machine:

| state | peak memory, MB | CPU per round, s |
| --- | --- | --- |
| before the gateway fitted corrections | 108 | 1.0 to 1.3 |
| with corrections, 3 rounds | 221 | 4.3 to 5.9 |
| their sample bounded to 2 million readings, 5 rounds | 229 | 3.3 to 4.8 |
| that, and one malloc arena | 143 | 4.0 to 5.2 |

We first blamed the sample's size, and bounding it gained nothing by itself. Successive fits can run on different threads, and glibc keeps a heap for each. The bound stays,
because the sample otherwise grows with the reading rate. One arena was not measured without it.

At 98d09e7, three runs of six rounds on a 32-core machine peaked at 141, 142 and 142 MB, with 3.3 to 5.8 s of CPU per round and 514 MB on disk.
Every round published, and no reading was lost. 200 days at 5 minutes took 143 MB.
