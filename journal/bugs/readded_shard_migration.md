# A shard that was added again refused every migration

Found by a tester of routing (a model). It had been removed while it was down, during an incoming move.

## Cause

The config service forgets that aborted move without the acknowledgement, so the shard waited for its decision for good.

## Fix

`addShard` aborts an incoming move on a shard that the catalog does not list. Letting a recipient take "finished" for an abort was
rejected, because a config service with old disks would give that answer for a committed move.

## Test

`tests/regressions/routing/readded_shard_never_joins_migration.py` fails on commit 69cc460 and passes with the fix.
