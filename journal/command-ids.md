# Commands that are applied once

## Problem

A worker rebuilt a command on its newest view until the swap succeeded, however long ago the client had given up. A retry on another replica and a later command could both complete meanwhile.

## Design

The key `commands` has a count and the last 64 ids. Every attempt states the command's id and the count that the client last saw, and its swap compares and writes that key. A known id
succeeds without a change. An outdated count is refused, and only a client that still waits sends it again. A command that changes nothing is counted too, because its delayed copy might change something.

| endpoint | why a delayed attempt is harmless |
| --- | --- |
| pause, resume, hold, settings, prune, revocations, renewals, quarantine, release | the id and the count |
| rollback | `newest_version` |
| partitions, and their ports | the count only rises; the probe stores nothing |
| a supervisor's add and remove | the client's member generation, which they had ignored. A delayed removal could begin again after the cluster had undone it |
| a supervisor's vouch | it is sent once, to one process, and no command opposes it |

## Options rejected

- **The revision of `control` as the expected value.** A command that changes nothing would have to rewrite it, which fails every commit in flight. A client also could not tell its own first attempt from another's command.
- **An id alone.** A command that ended without an answer could still undo a later one.
- **Ending a handler with its connection, alone.** The closure does not cross a broken network. It remains as the defence for programs that send no id.
