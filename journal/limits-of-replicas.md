# Three limits of the replicas that have no fix

## With one of three gone, a second that crashes waits

A is silent, B has restarted, and C never stopped. Two histories lead there, each with at most one damaged disk:

1. A fails. B crashes, and returns with its intact disk.
2. C is cut off at that moment. A and B acknowledge an update. B returns with a copy of its disk from that moment, and reaches C, while A is still cut off.

B's disk, C's memory and every message between them are the same. If they serve in the first, they lose the update in the second.

| option, on paper | why it fails |
| --- | --- |
| C remembers how long B's log was | In the second history, C saw none of the later entries. |
| B takes a token from C in advance, as for a [clean stop](clean-restart.md) | The copy has the token too. It proves something only if B has stopped voting before it gets it, and a crash leaves no time for that. |
| B keeps a token in memory that outlives its processes, such as a tmpfs | It does not outlive a power cut, and a disk can be reverted under it. |
| A and B commit only with C's lease | One replica that is cut off would stop the other two. |
| Remove a silent replica automatically | Two members that both answer need no operator, but every long outage would end a replica for good. `replica remove` gives the operator that choice. |

## A corrupt blob counts as a lost disk until the scrub has found it

A bit that flips on a disk causes no event, so nothing differs from an intact disk until the file is read. A blob is acknowledged with two copies of three. If one is corrupt and the other's disk is lost before the third
replica has fetched it, no copy is left. Any rate of reading only shortens that time. Waiting for three copies would stop the rounds with one replica down. Every read verifies the digest, so the result is a missing blob, never a wrong one.

## Vouching for an old disk can lose updates

`cluster vouch` exists for the two histories above: the operator states which of them happened. Whatever the reachable replicas can prove against that statement, [the command checks](bug-vouch-accepts-provably-old-disk.md).
In the rest, the only evidence is on the replica that does not answer. Refusing then would leave only a restore, which loses every round since the backup, also when the disk is intact.
