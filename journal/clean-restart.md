# A clean restart with one replica gone

## Problem

With one replica gone, rebooting a second stopped the cluster until an operator vouched for its disk. Nothing on a disk can
prove that the disk is current, because a copy has it too. The proof must be in the memory of the replica that kept running.

## Design: rule 4

After SIGTERM, and once etcd and the workers have stopped, the replica asks its only serving peer for a random token, and
stores it with its log position. At the next start it takes the token from the peer, which forgets it. If both match, it starts.

| question | rejected | chosen |
| --- | --- | --- |
| Who draws the token? | The stopping replica: its delayed request could restore a used token. | The holder. |
| When is a token left? | At every stop: it is useless while both peers serve. | With exactly one serving peer, and only if the replica's workers have every blob. |
| A reply that carries the token is lost. | A repeatable exchange: more state for a rare case. | The operator vouches, as before. |

## The model's counterexample

`tests/supervisor/start_gate/gate_model.py` gained clean stops of every replica at either peer, and disks that return to the
copy from any such stop. The design above lost a write:

1. B stops cleanly and C holds its token. A waits, and as the collector of rule 2 records B's position.
2. B takes its token, starts, and commits a write with C.
3. C crashes, and returns with an old disk. A records its position.
4. By the recorded positions, A's log is as new as any, so A and C start. They form a majority without the write.

Our wrong guess was that a reported position stays true. It did under rule 1, which needs the collector's vote; rule 4 does not.
These steps are our reading of the model's final state, since it keeps no trace.

The collector now asks its first peer again after the second, and continues only if that peer's generation shows no transition
in between. All three were then stopped at one instant, when no token existed. With that, none of 109,530 states loses a write,
and all can recover. The model also finds the loss if any of these five is removed: the second request; single use; taking the
token before rule 1; forgetting it at the holder's next transition; stopping etcd first.

The extension first took the model's tests to 112 CPU-seconds. Planted bugs now start from one clean stop, or have none.

## Limits

- If the holder restarts too, the token is gone, and the operator vouches.
- Vouching is outside the model. It cannot void a token at an unreachable peer, so the guide requires that peer to be switched off.

## A second stop before the replica is ready

A token is used up at the start, and only a ready replica asked for a new one. So two SIGTERMs in a row needed an operator. A replica that has
permission to run now leaves a proof at any moment: with its token, a stop is the same as a pause. Three gaps had to close:

- The stop could fall between taking the token and using it. A lock now makes those one step.
- The supervisor asked its workers whether the disk had every blob, and starting workers cannot say. It now remembers that, and the proof records it.
- A holder forgot its tokens at every transition, also when a worker restarted. It now keeps them until its etcd member stops.

With five replicas one holder is too few: rule 1 needs no answer from it, so its token could later prove an old copy. The holders and the replica must be a majority.
