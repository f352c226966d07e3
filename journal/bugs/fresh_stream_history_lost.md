# A new stream failed with code 286

Found by a tester of the documented and suspected bugs (a model). A small log was trimmed past the start while the stream waited
for a paused shard.

## Cause

The start was chosen once.

## Fix

A stream without a start position chooses a new one, until the command's deadline.

## Test

`tests/regressions/known/fresh_stream_fails_with_history_lost.py` fails on commit 69cc460 and passes with the fix.

## A second window

The case failed once more, much later. The command's first batch made a further fetch after the loop that chooses the start, and the log could be trimmed between
the two. A stream without a start position now fetches nothing more in that command.

The case rarely hits that window. With `--no-pause`, `LOG_WINDOW=16MiB` and a router that is paused for 0.5 s of every 0.6, it failed in 5 of 10 runs before the change
and in none of 10 after it.
