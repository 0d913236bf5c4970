# The C sensor library and `sensor check`

## Problem

No battery sensor runs Python. A vendor had to write the protocol from its specification, including OSCORE's appendix B.2, and had only a real gateway to test against.
The limits were 32 kB of flash and 8 kB of RAM, without the cryptography and the slice.

## Design

The other options in this table were reasoned about, not built.

| question | chosen | other option, and why not |
| --- | --- | --- |
| CoAP and OSCORE | own message code over four cryptographic functions | libcoap allocates, and cannot rekey in mid-session. uoscore-uedhoc lacks appendix B.2. |
| a 96,000-byte upload | zcbor encodes the request with an empty string, and each block is copied from a list of segments | zcbor's generated encoder needs the whole string in RAM. |
| the trained slice | two weights per example describe the whole change, so the delta replaces the slice in place | A second copy of the slice takes 4 kB. The chosen form computes the features twice per pass. |
| state | two slots with a CRC, written alternately | An atomic write is what a port most easily gets wrong. |
| the sensor's nonces | random bytes XOR (boot count, counter) | With random bytes alone, a generator that restarts with the same seed reuses keys. The tests' generator does just that. |
| cursors | row indexes, with rows that never change | Times need a search, and the checksum could not be cached. |
| Mbed TLS for the Cortex-M4 | Debian's source package, which apt verifies | A vendored copy gets no fixes. Debian's binary is for the host only. |
| the check's identity | the test vectors' | The check raises the device's key generation, which would lock it out of a real gateway of the same id. |
| the check's timing rules | lower bounds from before the previous response | An upper bound fails on a slow link or a busy host. |

## Measurements

`benchmarks/c_sensors.py`, real processes in real time on two cores of a busy 32-core machine, one run each: 100 Linux instances, two Cortex-M4s in QEMU, three replicas,
four gateways, 10% loss each way, and a gateway killed in rounds 1 and 3. The quorum is 81 of 102, so about a fifth of each round's jobs end as `late`.

| `raw_bytes` | commit | rounds published | audit | close delay, s | sensors with a saved update |
| --- | --- | --- | --- | --- | --- |
| 96,000 | near ccfcb240 | 5 of 5 | clean, 405 updates | 47 to 100 | 86 of 102 |
| 12,000 | near ebaa6860 | 5 of 5 | clean, 406 updates | 33 to 40 | 102 of 102 |

**The 16 sensors without an update** all had to offload 96,000 bytes first. That is 94 blocks, one at a time. An exchange fails with probability 0.19 and then waits 2.5 s, doubling,
which gives a calculated 0.75 s per block: 11 kbit/s, or 70 s. The example declares 1 Mbit/s, so the planner cannot know. The round closed first, the gateway kept nothing of a late upload, and the next round
repeated it whole. The protocol asks for goodput net of retries, and the porting guide now says why. The gateway now [stores the rows of a late upload](bug-late-upload-is-repeated-whole.md).

Instructions, by QEMU's `-icount shift=0` and a 25 MHz timer. A loop of 1,000,000 measured 1,000,000 to 1,000,040. They include Mbed TLS in software at `-Os` and the example's synthetic rows,
and exclude the UART. They are not cycles or joules.

| work | instructions |
| --- | --- |
| a check-in (median) | 64,000 |
| the first check-in of a boot: the negotiation, and the checksum of 8,000 rows | 3,420,000; with 1,000 rows 1,200,000 |
| an offload of 96,000 bytes; of 12,000; of rows that the gateway holds | 18,320,000; 2,980,000; 82,000 |
| training 2 blocks on 32 examples; on 8 | 6,090,000; 1,570,000 |

The two first check-ins give 317 instructions per row of the checksum. A full log moves its first row with each new one, so such a sensor pays 2.5 million again in each round that has a new row.
A rolling checksum would avoid that, but needs the evicted row. The cache spares the polls and the upload.

## Tests

- Twelve mutations of the library, such as always writing slot 0 and omitting the nonce's counters, each failed `make -C clients/c test`. The suite had passed at its first run, so that was worth checking.
- Power cuts: 3,060 runs that tear each of five writes after each byte, over old or erased content, once and three times in a row; and 16 that cut at a message.
- libFuzzer with ASan and UBSan: 531,310 inputs in 900 s, and 301,342 in 600 s after the hyperparameters were added, with no finding. It corrupts inner messages before their encryption, which keeps it to under 600 inputs a second.
- The largest error on the training vectors is 1.4e-6, against a tolerance of 1e-5.
- `sensor check` with two gateways in real time: all 27 rules pass for the Linux example (327 s), the Cortex-M4 (299 s) and `sensor run` (150 s, with a wake window of 1 s). It names the rule of each of 29 faults planted in the C source.
  No third party's firmware has been checked.

## Wrong guesses

- The Cortex-M4 had three timeouts in twelve uploads, and its 32-bit clock was suspected. A trap in the clock saw nothing in 2,402 messages. In a trace of later runs, every timeout was five losses in a row or a gateway's restart.
- With the default profile no sensor trained locally, because an incremental offload is cheaper. The benchmark forces each mode through its costs.
- The check first reported `report_order` for the Python sensor with two gateways. aiocoap keeps retransmitting a check-in that the sensor has abandoned, and it arrived once the gateway spoke again. That is legal, so the check now ignores it.
  Answering it with a Reset made things worse: aiocoap 0.4.18 raises a TypeError on a Reset for a cancelled request, and then [sends nothing more to that address](bug-reset-of-cancelled-request-blocks-gateway.md). The check sends an empty ACK.
- zcbor makes `int` 32 bits wide, so a hyperparameter above 2³¹ would have made the whole slice undecodable. The CDDL now states the range.
