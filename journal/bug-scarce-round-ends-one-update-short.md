# A round of a scarce fleet was abandoned one update short, beside idle sensors

Status: not reproduced

- **Found by:** the independent record of clients' requests, at commit 6e10ce5, on three replicas and busy cores.
- **Symptom:** With no fault of a replica or a gateway, one round of 34 had 18 jobs and 8 updates, for a quorum of 9. Eleven sensors were idle. The deadline was 12 s, and the scripted sensors failed three times as often as usual.
- **Cause:** Not examined. The last jobs may have been lost too late for a replacement.
