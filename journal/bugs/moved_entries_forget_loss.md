# A move of index entries after `accept-loss` let clients insert duplicates

Found by a tester of global indexes (a model). `removeShard` during the rebuild moved the entries, and their new owner accepted 12 duplicates.

## Cause

A shard refuses unique values from its lossy term until the rebuild. That term belongs to the replica set, and does not move with a range.

## Fix

The donor applies the same check, `check_no_lost_holders`, before a transfer. Refusing in the config service lost, because it would also stop the moves of shards that lost nothing, such as a full one.

## Test

`tests/regressions/global_indexes/moved_entries_accept_duplicates_after_loss.py` fails on commit ac39d7a7 and passes with the fix.
