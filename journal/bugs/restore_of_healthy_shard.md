# reset-shard and restore --shard accepted a healthy shard

Found by a tester of the operator's tools (a model). Deleted documents returned, and both commands exited with 0.

## Cause

Neither checked that the shard had been lost.

## Fix

A reset records each collection's lost key intervals in the catalog. `restore --shard` loads only those, from a backup that
precedes the reset, and then has them marked as restored. `reset-shard` fails for the registered set, and while that set has a primary.

Two tests relied on the old behaviour. `emptied_set.test.js` now expects the refusal, and `backup_fixture.test.js` really loses
the shards that it restores.

## Test

`tests/regressions/operations/restore_shard_on_healthy_shard.py` fails on commit 69cc460 and passes with the fix.
