# Layout, and the coordinator's clean-ups

## Problem

`coordinator/` had 41 files in one directory, and nothing showed which were pure. The import test read only direct imports.

## Decisions

- The moves were one scripted commit (7daa988), made before the defect fixes so that parallel changes would land in their final files.
  `joulefed.simulation.dataset` and `.weather` first went into `world/`, and came back because the docs name them.
- Following imports transitively showed that the state machines reached files and sockets through two types, `BlobRef` and `Identity`.
  They moved to modules of their own (cf4074f). The test lists the permitted libraries, since a list of forbidden ones is never complete.
  Three imports were exempt at first. The planner and the state machine now return their errors for the owner to log, and `isolation/` loads a user's trainer.
- `build_segment` returned a request without its profiles, for the owner to queue again. Options: plan against a copy of the planner with the
  new profiles (a copy of every table per commit); answer `unregistered` (a further poll for each new sensor); or commit the profiles first
  and then build the segment from the same requests. We chose the last. A group with new profiles takes two commits, as it did before.
- Three sets held a round's receipts. The list for the stored receipts is now derived from the dictionary. The set that `explain` read was
  cleared at each opening, which was the defect in `explain`; each sensor's last saved round replaces it.

## Repeats that stay

- The real gateway reserves airtime for one request at a time, and the simulator has a scalar form for links that change within a round. All queueing of arrays uses `simulate_fifo`.
- `OWNER_QUERY` stays: by reading, a gateway of 0.1.0 on a slow link would otherwise switch replicas endlessly.
- A search across packages found little else. A shared helper for the three HTTP sites, or for the two SQLite openers, would be about as long as the copies.

## The log of a paused cluster

Retention deletes whole rounds, and a pause opens none. Deleting segments within a round would break the chain that the audit follows, and
repair would copy them back. No job is assigned during a pause, so we store only a group that has a sensor's first report. The owner notes
the other check-ins in memory, so that farms do not look silent; after a takeover they do, until their sensors next wake.
Since [a later fix](bug-offer-ignores-check-in-during-pause.md), that applies only after the first four periods of a pause.
