# restore --shard with the wrong backup refused the right one

Found by a tester of the repair of lost shards (a model). It was a fault of the first version of the recorded lost ranges: a
successful restore removed them, also for collections that it had not loaded.

## Cause

The command took any success for the end of the repair.

## Fix

The ranges stay, with the time of the backup that each collection was loaded from. A later backup may load the others. The record
costs each of those collections its lost intervals in the catalog for good.

## Test

`tests/regressions/operations/restore_shard_forgets_unrestored_ranges.py`
