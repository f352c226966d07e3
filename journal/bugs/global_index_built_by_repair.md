# A unique global index was created over duplicates after a reboot

Found by a tester who checked a history under faults (a model). `createIndexes` was sent during a shard's power cut, and succeeded although two documents shared a value.

## Cause

The shard's repair delivered the running build's list of indexes. A repair skips the backfill, but marked the index as built, and the coordinator's own request had the same operation identifier and got that success. The rebuild that follows a repair accepts duplicates.

## Fix

A repair leaves an index whose first build is uncommitted in `building_index_ids`. The coordinator's request is a later operation than the repair's, so it runs the checked backfill.
Whether a backfill is checked now also depends on `is_build_uncommitted`: a shard that loses a finished backfill must not fail an index that the config service has committed.

Duplicates that the bug has stored raised `WaybillUniqueKeyDuplicated` in that rebuild, and `verifyGlobalIndex` lists them.

## Test

`tests/regressions/history/unique_global_index_built_over_duplicates.py` fails on commit ac39d7a7 and passes with the fix.
