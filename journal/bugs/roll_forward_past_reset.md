# A roll-forward passed the reset of a shard

Found by a tester of the fixes of the archive (a model). The former members had returned, so their archive reached the present.
The result lacked the successor's writes, with exit status 0.

## Cause

The replay ignored the reset, and relied on the former set's files ending before it.

## Fix

No roll-forward passes a reset, and without `--before` it ends before one.

## Test

`tests/regressions/streams/roll_forward_ignores_successor_set.py` fails on commit 69cc460 and passes with the fix.
