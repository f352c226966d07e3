# A restore took over a collection that a client had just created

Found by a tester of backups (a model). The restore dropped the client's unique index, omitted the default collation and exited with 0.

## Cause

Conflicts were checked only at the start, and a creation without options accepts an existing collection. The restore then dropped every index that the backup lacked.

## Fix

The config service refuses a restore's creation if the name belongs to a collection of another origin. The restore checks the origin again once it has bound the incarnation, which covers a drop
and a new creation in between. It drops only the index that `shardCollection` adds, and, when it continues, one that it built itself. Before, it also dropped an index that an application
declared while the collection loaded.

## Test

`backup/restore_adopts_new_collection.py` and `backup/restore_drops_index_of_client.py`, in `tests/regressions`. Each fails on commit ac39d7a7 and passes with the fix.
