# A local replace-member forgot a shard that was added meanwhile

Found by a tester of the operator's tools (a model). `cluster stop` then left that shard running, and `cluster start` did not
start it.

## Cause

The command saved the layout that it had read before its copy.

## Fix

Each change of a running cluster's layout locks the directory, reads the layout again and saves it. A lock for the whole command
would have blocked the `cluster start` that a waiting replacement may need.

## Test

`tests/regressions/operations/concurrent_commands_forget_shard.py` fails on commit 69cc460 and passes with the fix.
