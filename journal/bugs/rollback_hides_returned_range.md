# A rollback hid moves from the history that detects outdated copies

Found by a tester of upgrades (a model). After an upgrade, a rollback, two moves and a second upgrade, a shard on old disks served its former copy of a range.

## Cause

Release 0.2.0 keeps the unknown field `move_histories` without updating it, and any stored history was trusted.

## Fix

Every move raises both shards' versions. A shard version above every version in the history therefore stands for unknown moves of all keys, as it already did for a collection without a history.
That needs no new field, and also corrects the histories that are stored.

A rename raises the key version above those moves, and so still hides the moves of 0.2.0 that precede it from a shard on still older disks. That case was read, and not run.

## Test

`tests/regressions/upgrade/rollback_hides_returned_range.py` fails on commit ac39d7a7 and passes with the fix.
