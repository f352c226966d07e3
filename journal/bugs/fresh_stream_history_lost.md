# A new stream failed with code 286

Found by a tester of the documented and suspected bugs (a model). A small log was trimmed past the start while the stream waited
for a paused shard.

## Cause

The start was chosen once.

## Fix

A stream without a start position chooses a new one, until the command's deadline.

## Test

`tests/regressions/known/fresh_stream_fails_with_history_lost.py` fails on commit 69cc460 and passes with the fix.
