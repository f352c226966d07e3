# Look-ups missed restored documents that a global index cannot hold

Found by a tester of global indexes (a model). After `restore --shard` of a backup that was older than the index, a look-up returned 43 of 50 documents, and `verifyGlobalIndex` called the index valid.

## Cause

A pass over the documents skipped one without keys unless a flag was set. The load, the rebuild and the verification left it off.

## Fix

The flag is gone, and each pass gets such documents as a list that it must act on. The load refuses them like duplicates. The verification lists them as missing, which also reports what 0.3.0 has stored.
A rebuild fails, and the config service removes the index and logs `index_removed`, as it does for a local index that surviving documents violate.

The first fix stopped a whole restore at such an index, which a tester of the fix (a model) showed with a backup of 0.3.0 (`upgrade/backup_without_global_entries_is_refused.py`). The restore now
omits that index, prints it, loads everything else and exits with 1.

Keeping such an index, unreadable but unique, lost: it needs a further state in which the entries' lost ranges are never settled. Failing the rebuild for ever would block the collection's moves.

## Test

`global_indexes/restored_document_missing_from_global_index.py` and `global_indexes/rebuild_skips_document_without_keys.py`, in `tests/regressions`. Each fails on commit ac39d7a7 and passes with the fix.
