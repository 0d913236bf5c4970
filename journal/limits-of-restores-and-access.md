# Two limits of restores and access

## A restore loses what followed its backup

An acknowledged update is on a majority of the disks. A restore is needed only once half or more of them are lost, and those may have held every copy.
Take two histories with one backup: in the first, a round published afterwards on the lost disks alone, and in the second none did. The backup and the surviving disks are the same in both,
so no restore can bring that round back. Refusing to restore would lose the backup's content too.

| option | why not |
| --- | --- |
| Acknowledging only once the backup has the update | The backup would be one more replica, whose outage stops every round. Five or seven replicas give that protection without the outage. |
| Rebuilding from the gateways | They keep only their own blocks of the newest version, and delete a batch at its receipt. One lying gateway would write the model. |
| Merging a surviving disk into the backup | It may be old or corrupt, and nobody is left to confirm it. |

What can outlive the loss does: [numbers and revocations](restore-numbers.md), quarantines and [label keys](label-key.md). The loss is never silent: a retried batch gets `expired`,
and the history has a round of the kind `restore`. A backup copies only what is new, so a timer can limit the loss to one round.

## The forecast and the dashboard have no login

A login is possible, but would be a new feature, and no promise needs one. Both servers only read, listen on 127.0.0.1 by default, and check the `Host` header against DNS rebinding.
The dashboard cannot listen elsewhere. A grower who sets `forecast_host` shows each plot's risk, but no readings or labels, to that network.

The remaining exposure is to the machine's other users, and to that network. `docs/reference/privacy.md` and `docs/how-to/use-the-dashboard.md` say so.
A password over plain HTTP would not protect against that network either, and a gateway has no name for which a phone would accept a certificate. A tunnel or a reverse proxy gives both.
