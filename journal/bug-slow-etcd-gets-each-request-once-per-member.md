# A slow etcd gets each read and swap once per member, which adds to an overload

Status: fixed

- **Found by:** fault schedule 43106, on five replicas and busy cores.
- **Symptom:** After a seventh replica started, etcd requests timed out for four minutes, and no round published.
- **Cause:** Partly the product, partly the fault harness.
  - The product asked a further witness every 0.1 s, whatever the latency. Release 0.3.0 has no witnesses.
  - The harness relays all traffic on one event loop, where it also searched `/proc` for the sender of each new connection. A timeout closes its connection, so a slow loop caused more searches. During an overload, they took about 60% of its CPU time.
- **Fix:** A store uses the delay of 0.1 s at most once in 10 s. In between, the delay is twice the latency, from 0.1 to 1 s. The harness reads the likeliest descriptors first.
- **What failed first:** A delay that always follows the latency never finds the fastest witness. Asking one random second witness after 0.1 s caused 58 to 72 reads per second in the test below.
- **Cost:** None below a latency of 50 ms. Above it, a silent witness can delay a request by up to 1 s. On six replicas with a round trip of 0.6 s, where no round published with or without the fix, repeated calls of `add_replica` succeeded after 300 s (one run), against about 25 and 63 s before. With the two rejected designs, none succeeded within 130 to 240 s (three runs). Probably its three confirmed requests exceed the client's attempts of 3 and 6 s.
- **Test:** `tests/storage/test_etcd_witness.py::test_delay_before_the_next_witness_follows_the_latency_between_searches`

## Measurements

Real processes, one run each, on eight cores that other programs shared. Seven replicas, with a round trip of 120 ms between them:

| build | etcd reads per second | swaps per second |
| --- | --- | --- |
| release 0.3.0 | 23 to 25 | 6 to 7 |
| before the fix | 118 to 125 | 3 to 4 |
| after it | 53 to 60 | 4 |

Once the connections existed, the witnesses opened no more than release 0.3.0 did. So their requests alone cause no repeated handshakes.

Schedule 43106, four runs at once on overloaded cores, with the first design of the fix:

| product | harness | result |
| --- | --- | --- |
| old | old | unfinished when stopped after 480 s; its first fault began late |
| old | new | passed in 347 s |
| new | old | passed in 354 s |
| new | new | passed in 302 s |

The final code passed in 232 s, under a different load. These runs do not rank the two causes. A search still takes about 4 ms during an overload, against 6 ms before, and with both changes one run published nothing for over 30 s. The schedule can still fail on overloaded cores.
