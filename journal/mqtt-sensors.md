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
  reset at each join. A frame that the network server itself reports twice, with different times, [needed more](bug-frame-stored-twice.md).

The formats were checked against ChirpStack's "Event types" page and `UplinkEvent` in `chirpstack_api` 4, and The Things Stack's "Data Formats" and "MQTT Server" pages.
The tests publish messages of those shapes to Mosquitto. Neither network server was run.

## Second check, against the makers' source

| assumption | source opened | result |
| --- | --- | --- |
| The Things Stack: `end_device_ids`, `uplink_message.decoded_payload`, `simulated`; `uplink_message.received_at` is the network server's time | `lorawan-stack`, `messages.proto` | Holds |
| It accepts `v3/+/devices/+/up`, and a persistent session | `io/mqtt/topics/v3.go`; its broker `mystique` | It rewrites `+` to the application, and ignores the session flag |
| Subscribing to both default topics is harmless | the same | It refuses ChirpStack's and stays connected, so every default setup logged `mqtt_subscription_refused`. That is now logged for the defaults only if both are refused |
| The QoS of the SUBACK is that of the messages | `io/mqtt/mqtt.go` | **False.** It grants 1 and publishes with 0. The log no longer shows the granted value |
| ChirpStack 4: `deviceInfo`, `object`, `rxInfo.nsTime`, the topic, JSON by default | `integration.proto`, `gw.proto`, `config.rs` at fbdd5bf7 | Holds |
| Only The Things Stack publishes with QoS 0 | `config.rs` | **False.** It is ChirpStack's default too |
| paho's thread survives an exception | paho 2.2.0 `client.py` | **False.** It ends, and nothing reconnects. `suppress_exceptions` would hide a failed `subscribe`, and does not cover the parser. The client now reconnects. A message that raises is dropped instead, or it would be resent forever |
| A message over 64 KiB is refused cheaply | the same | **False.** paho first buffers it, up to 256 MiB, and a crash would get it resent. It is now truncated while it is read |

No setting of the subscriber prevents the loss of QoS 0 messages. Of 1,500 that were published to Mosquitto 2.0.11 while the persistent session was offline:

| broker setting | delivered |
| --- | --- |
| default | 0 |
| `queue_qos0_messages true` | 1,500, with QoS 0, so a crash during the delivery loses them |
| `upgrade_outgoing_qos true` (in the guide) | 1,000, the default of `max_queued_messages`, with QoS 1 |

Fetching a gap from the network server's own API was not built. It needs a second client and credential per server, and no server was available to test it.

A mapping without a unit took Fahrenheit below 60 for Celsius. A file's column has enough values to show its unit, and one uplink does not, so the unit is now required.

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

## A mapping belongs to a device type

With one list of mappings per gateway, a soil probe's `temperature` and `humidity` were stored as air readings, and `messages.0.value` stored a wind direction as a temperature.
`mqtt.device_types` and selection by key fix that for whoever writes them, but existing files had to become safe too. Refusing `mqtt.fields` outright would stop every farm with one
device type. Refusing both types on a conflict would stop the right one too. So a path is bound to the first type, or kind of element, that sends it. The first could be the probe, so a device that
looks like one never binds `temperature` or `humidity`. Another wrong first type is possible; `doctor` then names both.

JMESPath has the selectors, but its projections drop missing elements, which separates samples from their times, and it rejects the existing `probes.0.value`. The paths gained two forms instead.

## The client id

| id | outcome |
| --- | --- |
| from the farm's and gateway's names | Two clusters with the same names shared a session, and each lost half of the uplinks. |
| random, kept on disk (c4a27a6) | 40 of 40 on both. We assumed that a gateway without its disk had nothing left to lose, but the fault schedules showed 24 to 69 queued uplinks lost after each disk replacement (seeds 9, 29 and 20101). |
| **from the names, the authority and the data directory's path** | Those seeds pass. |

A clone on another machine cannot be told from a replacement until both run. Then the broker closes each connection as the other opens, and after three such closures the gateway takes a random id.
A bad link would cause that too, and cost the queue, so a control connection with a random id must have stayed up meanwhile.
