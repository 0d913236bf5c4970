# Where the label key lives

## Problem

`sensor import` created the farm's key, and by the deployment guide the operator runs that command. The operator also reads the sums, so it could undo every flip.
The coordinator also forgot a key with its gateway, so a replacement with another key drew every label again. Both were found by reading.

## Options

| where | outcome |
| --- | --- |
| derived from the sensors' secrets | The operator has them. |
| the farm runs `sensor import` | It moves provisioning to 300 farms, and the leak stays the default. |
| gateways exchange it through the coordinator, encrypted | The operator issues certificates, so it can enroll a gateway. A farm's only gateway has no peer to restore from. |
| sensors carry it between gateways | Released sensors cannot, and the operator can act as one. |
| a passphrase | The digest and the sums allow guessing offline, and a prompt breaks scripts. |
| beside the scouting files (chosen) | They already go to each gateway and replacement, and to nobody else. |

The file can be left behind, so the coordinator keeps the farm's key id for good, and a gateway uses no key until it is accepted. Before, a changed key was used
until the refusal arrived. A refusal is final and stored: a gateway that retried could be the first to declare after a restore. This replaced the gateway's guess,
from check-ins, at whether it has a peer.

A lost key gets a successor that skips every observation that the old key may have drawn: those up to a day ahead, and a day more for a wrong time zone. We first ordered
keys by that start time, but one wrong clock would have locked the farm out. A successor now names the key that it replaces.

A gateway that relays check-ins declares itself only on a change, so it could miss a successor and go on drawing under the old key. The coordinator now rejects its
check-ins until it has declared again.

## Restores

A restore starts the partitions empty, so it forgot the ids, and accepted the key of a replacement that lacked the key file. A backup now holds them.

| where the restored cluster keeps them | outcome |
| --- | --- |
| the `control` key | Every swap returns it: about 20 bytes per farm, for good. |
| the cluster directory, as with quarantines | No command of the operator runs when a key is accepted. |
| the restore's round record (chosen) | It is kept and repaired for ever, and an owner reads it once per takeover. |

Not closed: a farm's first key that is newer than the backup. Nothing outside the farm has its id then.

## One observation, two times

A file without a zone has other Unix times under another `TZ`, so each row was stored and drawn twice.

| the draw's input | fault |
| --- | --- |
| the day | Two results of one day share a flip, which reveals whether they agree. |
| the day and the rank within it | The rank depends on the order of the imports. |
| always the wall-clock time | The repeated hour of autumn merges two rows that state their offsets. |
| the wall-clock time unless the file states a zone (chosen) | A file that is rewritten in the other form would draw again on another gateway, so [a file lists the first forms](bug-rewritten-file-draws-label-twice.md). |

Rows of release 0.1.0 have only Unix times, so a replacement outside UTC draws them again. That release trained on their true values.
The plot's id is normalized too, because a replacement's inventory can spell it differently.

## Old versions and sums

A gateway can fetch only the newest version, and a cleanup is a full copy, at which a chain of steps ends. Pruning at the upgrade, or hiding old versions from read-only
clients, would make stored data or backups incomplete. Those versions were sent to every farm anyway, so we did neither.
