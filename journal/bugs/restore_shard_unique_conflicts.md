# restore --shard discarded documents that a unique index refused

Found by a tester of the operator's tools (a model). Documents that had never changed were missing after exit status 0.

## Cause

Every duplicate key was taken for "this document exists".

## Fix

Only a duplicate `_id` is. Other conflicts are counted and named, the command fails, and the loss stays recorded for a repetition.

## Test

`tests/regressions/operations/restore_shard_drops_unique_conflicts.py` fails on commit 69cc460 and passes with the fix.
