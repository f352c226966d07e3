# restore --shard duplicated documents whose shard key was filled in later

Found by a tester of the repair of lost shards (a model). The first fix for collections that were sharded after the backup
computed the current key of old documents. Those keys lay in the lost range, while the live documents were on a healthy shard.

## Cause

Fields of a future shard key can change until the collection is sharded.

## Fix

Such a collection is loaded only if all of its keys were lost. Otherwise the command restores the others, names it and fails. A
document without a valid key is counted, and no longer ends the command.

## Test

`tests/regressions/operations/restore_shard_duplicates_resharded_documents.py`
