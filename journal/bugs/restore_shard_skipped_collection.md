# restore --shard skipped a collection that was sharded later

Found by a tester of the operator's tools (a model). It printed one line and exited with 0.

## Cause

It required the backup's shard key.

## Fix

It matches by incarnation and computes keys with the current shard key. Another cluster's backup is refused before anything is
loaded.

## Test

`tests/regressions/operations/restore_shard_skips_collections.py` fails on commit 69cc460 and passes with the fix.
