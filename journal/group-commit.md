# Group commit, takeover and the round clock

## Problem

A reply may leave only after its decision is on a majority, and a commit can fail after it has been planned: the round
closes, a replica rejoins, or another worker takes over. The options below were compared by reasoning about
interleavings, except where a figure is given.

## Planning without changing state

| option | outcome |
| --- | --- |
| Mutate the planner, and replay from the checkpoint after a failed swap | Rejected. Every close of a round fails one swap in every busy partition, so all would replay at the moment of publishing. |
| Mutate, and decide only the batches again | Rejected. The live path and replay would be two code paths. |
| Pure `build_segment`, then `apply_segment` after the swap | Chosen. A failed swap costs one discarded segment. Replay, the audit and the tests use the same function. |

The cost: the planner cannot see a profile that arrives in the same segment as its sensor's report. Overlaying new
profiles would have doubled the planner's input paths. Instead the profile commits first and the check-in goes into the
next segment, which adds one commit interval on a sensor's first contact.

## Sensor ids on the wire

The first guess was that a million sensors need columnar messages with integer indexes. Indexes issued by the
coordinator go stale when a gateway or the cluster is restored from an old disk. And a gateway's message holds one to
four check-ins (133 sensors over 30 s, every 0.25 s), too few for NumPy to pay off. So messages carry text ids in typed
rows, and the coordinator builds columns once per commit, across farms.

## Takeover

- Claim, then replay: a replay longer than the failover timeout looks like a dead owner, and two standbys can depose each
  other without end. Chosen instead: replay, then claim, then replay the few segments that landed meanwhile. The replay
  starts before the timeout has run out.
- A worker that reaches etcd but no second disk would hold the head and serve nobody. It writes an empty blob to a
  majority before it claims.
- A majority write slower than the timeout would cause takeovers that help nobody, so heartbeats continue during a write.
- During an etcd election every head looks unchanged. Restarting the timer afterwards adds 2 s to a real failover. The
  owner gets 0.8 s of grace instead.

## When an update is late

Refusing by the owner's clock is wrong: `late` is final, and a successor with a slower clock could accept a delayed copy of
the same batch. Only the closed `round` key makes an update late. Between the deadline and the close, the answer is `Retry`.

## The leader's sums

Storing each partition's sums as a blob adds a 4 MiB majority write per partition to the critical path. The leader asks
the owners instead, naming the frozen digest. If an owner does not answer in 2 s, the leader recomputes the sums from the
log, so a one-way partition between two replicas cannot keep a round open.

## Clocks

Wall-clock deadlines in `round` would let one skewed replica end every round at once. The key holds a cluster time and the
writer's wall time. A reader uses the wall clocks only for the age of a new value, and discards an age that contradicts its own
monotonic clock.

## A slow link or a frozen owner

A client timeout short enough for a 5 s failover (about 3 s) would never let a 1 MB fetch finish on a 1 Mbit/s backhaul.
The gateway's client keeps long timeouts. After 2 s without a reply it asks the other replicas who owns the partition, and
abandons its attempts only if the owner has changed.

## One search for the owner

At first every request retried by itself. With 40,000 sensors and the leader killed at the peak, the first acknowledgement came
after 3.8, 4.1, 5.1 and 5.6 s (real processes, on a 32-core machine with 15% of its CPU time stolen). Two causes were traced:

- The successor answered thousands of redirections a second while it replayed, which stretched replay and claim to 2.3 s.
- A live owner that failed one commit in an etcd election lost all its gateways to the next replica, at a TLS handshake each.

Now a gateway runs one search, for which its other requests wait, and it stays with an answering replica for a second.
