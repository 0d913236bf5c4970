# Operator commands and a stalled worker

## Problem

In release 0.2.0, `revoke` and `quarantine` wrote `control` and then slept for two poll intervals. An owner whose event loop was blocked for longer committed
the revoked gateway's update after the command had returned. The fault schedules never stalled an owner for just less than a takeover while a command ran.

We then wrote `control` behind a worker's view for each command (`tests/coordinator/worker/test_stalled_owner.py`). Ten of twelve cases failed:

- a revoked gateway's `Connect`, check-ins and batch were committed;
- a quarantined farm got a job, and a released one got none;
- a revoked operator could resume rounds, and read the status and blobs, because the certificate was checked before the linearizable read;
- a version was republished from a view that preceded a prune;
- a revoked gateway was assigned jobs through its sibling. That needed no stall.

Fetches and watches passed, since they follow a read. The opening already compared `control`, which covers `pause` and `settings`.

## Options

| option | verdict |
| --- | --- |
| sleep longer | No sleep bounds a stall. |
| wait until every head has been swapped after the change | The command would hang while a partition has no owner. Not built. |
| the command rewrites every head | It would depose healthy owners, and race with their commits. Not built. |
| **every commit compares `control`** | One more comparison. A command makes the commits in flight repeat once, so an unchanged `control` is not written. |

Each blob request now costs a read of etcd; its effect on `audit` was not measured. `/health` and `/metrics` must answer without a majority, so an isolated
worker still shows them to a certificate that was revoked during its isolation.
