# An emptied shard took ranges at the first start of format 1 data

Found by a tester of the operator's tools (a model). With its volumes unmounted, the shard acknowledged writes and received
ranges, which the documented repair then lost.

## Cause

Its claim failed, so its record kept the identifier zero, which matches any set.

## Fix

The config service sends a shard no change until its identifier is confirmed.

## Test

`tests/regressions/upgrade/upgrade_accepts_emptied_shard.py` fails on commit 69cc460 and passes with the fix.
