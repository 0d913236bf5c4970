# Certificates, backups and the deployment guide

## Keeping gateways out of etcd

etcd accepts every certificate that its trusted root signed. With one root, a stolen gateway could write metadata.

| option | outcome |
| --- | --- |
| `--client-cert-allowed-hostname` | Not tried. In etcd 3.4's source the check needs a verified chain, and we expected it to refuse the JSON API's own internal connection. |
| an intermediate authority for replicas | Not tried. It adds a certificate to verify in each of 7,500 gateway handshakes. |
| two roots, of which etcd trusts one | Chosen. A test shows both etcd ports refusing the other three roles. |

etcd does not read our revocation list, so `certificate revoke` refuses a replica's certificate instead of
pretending to revoke it.

## Restore

A restore must not reuse a round id or a version, but the cluster that knew the highest ones is gone.

| option | outcome |
| --- | --- |
| ask the gateways | A gateway that is offline may hold the highest. |
| skip a fixed count | Restoring one backup twice gives the same numbers. |
| skip the elapsed periods | Rollbacks and a shorter period use ids faster. |
| skip 1,000, plus two per elapsed second | Chosen. It outgrows any cluster that uses under two ids a second, so it also covers repeated restores. It relies on the clock, so `cluster restore` refuses a clock that is behind the backup. |

The first plan had each replica compute the restored round, and its supervisor write it to etcd. The replicas' clocks
differ, so the winner's model would have had one copy. The restore now takes the path of round 0: a majority write,
then one swap.

A backup omits the partitions' logs. Their budgets lack every job since the backup, and devices register again by
themselves. That also lets a restore change the partition count. It is a content-addressed directory, not an archive,
because a year of versions is 73 GB and a daily backup should copy 0.2 GB.

A restore would undo each revocation made after the backup. So the authority's directory records revocations, every
revocation resends all of them, and a restored cluster starts paused. Until the operator resends them, such a
gateway can fetch the model.

## Testing the guides

A test runs the guides' command blocks, with a directory and a loopback address per machine. It emulates `scp` and
`systemctl`, ignores `sudo` and `chown`, and skips the installation block. So systemd itself has never run the units.

Its first run rewrote addresses in commands but not in the guide's CSV file, and the sensors dialled the example's
private address. The guides now use documentation addresses, and the runner refuses any address that is not its own.

One access test was wrong. It let a second farm with the same sensor ids check in during the round, and expected
its batch to be refused. Under the incremental policy those sensors get jobs at once, so the batch was their own.
The second farm now checks in before the round.
