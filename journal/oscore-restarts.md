# OSCORE across restarts

## Problem

Sensors brown out at any point, and a gateway can come back with an old SD card. Neither may reuse an AEAD nonce or lock a sensor out.
A stolen gateway must be replaceable without visiting its sensors.

## Options

| option | old or empty disk | flash writes | cost after a restart |
| --- | --- | --- | --- |
| B.1 of RFC 8613: stored sequence numbers and Echo (aiocoap's `FilesystemSecurityContext`) | reuses nonces | one file per pair, synced | one exchange after a gateway restart |
| sequence numbers from the wall clock (not built) | a Raspberry Pi without a clock battery restores its time from the same disk | none | one exchange |
| sequence numbers from the coordinator's connection number (not built) | safe | none | no sensor is served, and no forecast fed, until the backhaul is up |
| B.2: both sides put a random nonce into the ID Context | safe | none | one exchange after either restarts |

B.1 was the first plan, because aiocoap ships it. The trial: copy the gateway's context directory, answer one request, then give the
same request to the copy. Both accepted it, and the XOR of the two responses' ciphertexts was `00 00 03 03 03 03`, the XOR of their
plaintexts (`AAAA` and `BBBB`). That is keystream reuse from a plain restore.

**Chosen: B.2.** aiocoap does not implement it, but its `protect`, `unprotect` and key derivation do all the cryptography; we add the
choice of ID Context. Rekeying costs both ends together about 1.5 ms of CPU over TCP and 2.5 ms over UDP (real sockets, a busy 2-core
machine), and the sensor one `message_j`. It needs a random source on the sensor. Every request carries 18 more bytes.

## Keys

A gateway holds HKDF(sensor secret, gateway name, key generation). The name alone is not enough: a replacement needs the old name,
which the sensors know, and a new key. The generation travels as an unauthenticated hint, and a sensor stores it only after a
response verifies under it. Storing it earlier would let one forged hint lock the sensor out.

## A restart under libcoap

Our libcoap tests started a new client for each request, so no session ever outlived a gateway. With `coap-client -G 3` and a restart
between the requests, 4.3.4 and 4.3.5 hang. The source shows why. `coap_oscore_decrypt_pdu` reads a response's 'kid context' only while
`b_2_step` is not `NONE`, so it tries the challenge with the old keys. On that failure `coap_dispatch` drops the request without
decrementing `con_active`, and every later confirmable request waits behind it.

| option | result |
| --- | --- |
| an unprotected 4.01 (not built) | the session would keep its old context for ever |
| only a rule for firmware | sensors in the field are never visited |
| derive the old keys from the request's ID Context, and ask for an Echo (B.1.2) | libcoap resends by itself: one extra exchange, as for B.2 |

**Chosen: Echo, for a bare ID Context only.** The reference sensors wrap theirs, and take a protected 4.01 as a final error.
The challenge needs a sequence number of the gateway's own under an old key, and a stored one is what an old disk repeats. So it is 39
random bits, and a start draws at most three per sensor: otherwise replays could draw the 2^20 that make a collision likely. A context that
lives through 100 restarts collides with a probability below 10^-7, and then only between two challenges. All other responses use the
nonce of a request that is newer than the echoed one. Two copies of one gateway that run at once can both resume a context, so each
executes only [its own range of requests](bug-cloned-gateway-reuses-oscore-nonces.md). After the three challenges B.2 follows, so firmware that sends a bare
context and lacks Echo recovers too, and libcoap firmware still needs the rule in the protocol page.

## What went wrong

- We assumed that the 'kid context' is always wrapped in a CBOR byte string. libcoap 4.3.5 wraps it only during the negotiation, so
  its second block got 4.02. The gateway now accepts both forms. Our own client could not have shown this. The details of B.2 were checked against libcoap's
  source and client, and only [later](library-assumptions.md) against the RFC's text.
- aiocoap's `OscoreSiteWrapper` passes unprotected requests through to the site, and sends no reply to a failure over TCP. We do not use it.
- From its source: a truncated option raises `IndexError`, and the group flag or a 6-byte Partial IV raise other errors from inside
  `unprotect`. `parse_option` refuses them first.
- Planted bugs: a constant gateway nonce fails the test of random restarts and replays. Not clearing the pending nonces passed it, because
  other replays evicted them first. A direct test, which replays an earlier boot's requests, now fails on it.
