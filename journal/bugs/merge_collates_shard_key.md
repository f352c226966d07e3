# `$merge` compared a shard key under the target's default collation

Found by a tester of the fixes to queries (a model), before any release had it. The result with the key "a" updated the document with "A", and every string key made a write without a key, 60 to 240 times slower.

## Cause

The fix for the pipeline's collation matched the whole document key under the target's default, although shard keys compare bytes.

## Fix

A sharded target is matched by bytes. A result whose `_id` is equal to another only under the default collation then gets a duplicate key error.

## Test

`tests/regressions/reports/merge_updates_document_of_other_shard_key.py` fails on commit 5b29c4b9 and passes with the fix.
