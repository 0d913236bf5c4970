# On overloaded cores, live owners are taken over, answers stop and few rounds publish

Status: not reproduced

- **Found by:** three earlier measurements.
- **Attempts:** Each was repeated on cores of its own.

  | observation | now |
  | --- | --- |
  | [13 takeovers](takeover-time.md) in `distant_replicas.py` | none in three runs |
  | [10 of 96 rounds](remeasurement-0.3.0.md) in `bad_farms.py --seed 15`, whose period is 1 s | 96 of 96 |
  | [no answer for 10 s](scaling.md) at three times the capacity | four runs with those options on a busy machine had no takeover, and answers in every second of the storm after its first three. The longest wait was 5.9 to 9.6 s, of which the generator's own lag may be 3.0 to 5.9 s; the rounds took 81 to 84 s. At the capacity, the longest wait in nine healthy rounds was 2.5 s |
- **Cause:** An owner that gets no CPU for the failover timeout looks like a paused one, which must be replaced. A takeover costs time, and those runs broke no safety rule.
  Overload did reveal two defects: [requests that multiply when etcd is slow](bug-slow-etcd-gets-each-request-once-per-member.md), and [a rebuild that starts again](bug-slow-rebuild-restarts-without-end.md).
