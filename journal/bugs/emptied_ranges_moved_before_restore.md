# Emptied ranges moved away before their restore

Found by a tester of the operator's tools (a model). A draining shard, or a waiting `moveRange`, moved them after the reset.
`restore --shard` then loaded nothing or half, and exited with 0.

## Cause

The restore selected documents by their present owner.

## Fix

It selects them by the recorded lost intervals, and sends each to its present owner. Refusing moves until the restore was the
alternative; it would have needed a new command to waive the loss.

## Test

`tests/regressions/operations/reset_shard_drains_empty_ranges.py` and
`tests/regressions/operations/waiting_move_takes_emptied_range.py` fail on commit 69cc460 and pass with the fix.
