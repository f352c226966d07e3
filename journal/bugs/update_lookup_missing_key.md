# updateLookup returned another document

Found by a tester of change streams and the archive (a model). For a document without a shard key field, the look-up found one
with the same `_id` on another shard.

## Cause

`documentKey` omits a missing field, so the filter did not constrain it.

## Fix

The change record names the missing fields, and the filter requires null for them. Adding null in the router for every absent
field would have broken the events from before `shardCollection`. Members of commit 69cc460 ignore the new field.

## Test

`tests/regressions/streams/update_lookup_returns_other_document.py` fails on commit 69cc460 and passes with the fix.
