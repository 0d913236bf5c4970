# Renewing gateways' certificates

## Problem

All 300 certificates of a rollout expire on one day. Release 0.2.0 renewed them in the workstation's bundles, with new keys, which then had to be copied
to machines behind mobile NATs. Nothing knew which certificate a gateway really used, so `doctor` reported the gateways as fine a day before one expired.

## What is signed

| option | for | against |
| --- | --- | --- |
| a new key from the workstation, sent to the gateway | as before | the private key travels, and rests on the replicas |
| the gateway makes a key and sends a signing request | rotates the key | The authority is offline, so it takes a request, a command and a delivery in that order, and an absent gateway has sent no request. Key and certificate must change together across a power loss. |
| **a new certificate for the existing key** | The workstation has every public key. The result is no secret, and one rename installs it. | The key stays until the gateway is enrolled again. |

Only the last was built. Because a renewal is public, revoking one serial number must revoke all of that key.

Extending only the bundles' keys would miss a gateway whose bundle release 0.2.0 had renewed without anyone copying it. Extending every issued key would revive
discarded SD cards. So the command extends the bundles' keys and those that the cluster has seen in use.

## How it arrives

Polling in `Declare` needs either a commit per gateway and round, or a wait of hours. Instead a worker pushes the certificate on any stream that uses an older one.
That costs no request, keeps no state per gateway, and repairs an old disk. Gateways of 0.2.0 ignore the frame. The renewals of 7,500 gateways are about 4 MB,
too much for etcd, so they are blobs to which `control` refers. A worker sends five a second, because each causes two handshakes.

## A gateway that returns too late

TLS refuses an expired certificate before the application sees it. The options were a further port without client certificates, which every firewall would have to
open, or turning off OpenSSL's check of the dates on the workers' ports. We chose the second. The chain and the proof of the key are still checked, and one test directly
after the handshake gives every expired connection to a protocol that handles no message. The supervisors and etcd keep the ordinary check.

## Result

`benchmarks/certificate_renewal.py`, real processes on 8 cores of a busy 32-core machine, at e21248d: three replicas, 51 gateways of which one is revoked, and certificates of 120 s.
The power loss is a SIGKILL between the write and the rename, with half of the temporary file discarded.

| run | renewed | until all connected ones use it | the two expired ones, from their start | rounds published across the expiry | updates in the final round |
| --- | --- | --- | --- | --- | --- |
| 1 | 50 of 50 | 5.0 s | 2.7 s | 12 of 12 | 50 |
| 2 | 50 of 50 | 6.8 s | 1.6 s | 10 of 10 | 50 |
| 3, at da07f18, under a load average of up to 140 | 50 of 50 | 5.2 s | 8.5 s | 8 of 8 | 50 |

The revoked gateway got nothing, and `audit` found no violation.

## One import for all farms

`sensor import --cluster` took 213 s for 40,000 sensors on 300 farms, of which 53 s were CPU time: each sensor's file costs two fsync calls. With 32 concurrent writers it took 133 s.
Those are single runs on a disk that other tests were using.
