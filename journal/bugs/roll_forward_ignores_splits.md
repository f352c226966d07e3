# The restore of a roll-forward filled one shard

Found by a tester of backups (a model). A collection that was created after the backup had 30 ranges, and all its documents were restored to one of three shards.

## Cause

The replay ignored splits and merges, and a restore divides a collection only at the manifest's bounds.

## Fix

The replay applies every archived change of the map to a set of bounds.

## Test

`tests/regressions/backup/restore_of_roll_forward_fills_one_shard.py` fails on commit ac39d7a7 and passes with the fix.
