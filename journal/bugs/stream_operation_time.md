# A stream's operationTime preceded its events

Found by a tester of client histories (a model). With `updateLookup`, a causally consistent follower read missed the document of
an event that the session had received.

## Cause

A look-up set the reply's time to that of its own shard, and the events' times were never observed.

## Fix

Each batch observes the stream's position.

## Test

`tests/regressions/history/follower_read_misses_streamed_write.py` fails on commit 69cc460 and passes with the fix.
