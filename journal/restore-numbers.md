# Numbers and revocations after a restore

## Problem

A backup knows nothing of what happened after it: later rounds, other restores, changes of members, revocations. Release 0.3.0 guessed the numbers from the wall clock and the backup's
period, and trusted every certificate that the backup did not list. Seven bugs had these two causes.

## Design

- **A high-water mark outside the data directory.** Each replica keeps `high-water.json` in its bundle, with the revoked serial numbers and a round id that is at most 1,000 old.
  A restore starts 1,000,000 past the mark and past the backup. The clock can only raise that, to 1,000,000 for each second of the cluster's age.
  So either a current mark or right clocks suffice. A clock's term above 2^52 is ignored, so that a wrong one cannot exhaust the numbers.
- **The workstation has the last word.** A bundle can be lost or old, and the first replica to start chooses the number. So the restored cluster serves only its status until the workstation has
  completed the restore. That step compares the number with the mark in the authority's directory and with the workstation's clock, records the new mark there and in the spare bundles, and has the round renumbered if it is too low. No version can be fetched before.
- **Completion takes the authority's key,** which signs the restored round's id and the serial number of the certificate that may act. Any command with a `--config` in the cluster directory does it when it needs to.
- **The member generation and the count of commands** rise to the restored round's id, so one rule covers all of them.

## Options rejected

| option | why not |
| --- | --- |
| A fixed rate on the clock alone | It fixes the period, but neither a clock that was fast nor one that is. |
| Two numbers a second, which keeps them within 32 bits | It was built first, and [lowered the version](bug-lost-mark-lowers-version-after-two-restores.md) when the marks were lost. |
| That rate, with a skip only if the clock is below the mark | The workstation's mark lacks the rounds since the last restore, so a wrong clock could fall among them. The leader would also have to keep rounds and rollbacks below the rate. |
| A mark in the backup directory | The guide restores from copies of it, and a second backup does not have the first one's mark. |
| Jumping to a gateway's `min_version` | One lying gateway could exhaust the numbers, and a cluster that has lost data would hide that. |
| Adding the clock's term to the mark instead of taking the maximum | The number would stay ahead of the clock for good, so a restore without any mark would fall at any later time. |
| Storing a member list at every restore | Clients of a cluster that never changed would stop using the addresses in their files, such as a forwarded port. |
| Raising the generation to that of the operator's client | An old snapshot of a restored machine would then outrank the real cluster's list. It stays refused; the remedy is a restore with the workstation's bundle. |

## Limits

- A cluster with a new authority has no mark unless the operator copies the file, as the guide says. The clock then decides. It is enough unless a clock was wrong at the cluster's creation or at an earlier restore,
  or both clocks are slow now. With every mark lost as well, such a restore has the same inputs as a first one. Gateways then refuse the lower version.
- If the bundle of the replica that starts first also missed a revocation, that certificate can read the status until the restore is complete.
