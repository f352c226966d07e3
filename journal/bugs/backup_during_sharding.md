# A backup failed while shardCollection ran

Found by a tester of the operator's tools (a model). It gave up after five cuts, in 30 seconds.

## Cause

A cut with a collection between two shard keys is rejected, and counted as a failed attempt.

## Fix

Such cuts are not counted. An unavailable shard still ends the command after 60 seconds.

## Test

`tests/regressions/operations/backup_fails_during_sharding.py` fails on commit 69cc460 and passes with the fix.
