# renameCollection

## Problem

A copy that was restored with `--as` could not get its name back. Shards check an incarnation and a version, never a name,
so changing the catalog's name alone lets a stale router read and write the documents under the old one for ever.

## Options

| Option | Assessment |
|---|---|
| Copy into a new incarnation | Takes as long as a restore, and twice the space. Not built. |
| Send the name in every request | Every request pays for a rare command. Not built. |
| **Keep the incarnation, and raise `key_version` and every owner's shard version** | Chosen. Re-keying already makes that version a barrier for carried deltas and cursors. |

Routers ordered a name's tables by incarnation. With `dropTarget`, a name can get a lower one, and a router that had seen
the dropped target would then wait for a successor that never comes. A linearizable answer now replaces the table whatever
its incarnation; an answer from a follower still must be later.

Session marks go both ways: the source's to the old name, as in a drop, and the target's to the renamed collection, as in a
creation. Without either, a retry after the rename is applied a second time.

## Costs

Requests under both names wait until every owner has logged the rename, so an unreachable shard delays it, like a drop.
The new `key_version` discards the size statistics, and the owners measure the collection again in the background.

## Evidence

`tests/cluster/rename.test.js`, and the two `RenameScenario` tests. The simulator's random workload does not rename.
