# A shard that was added again was streamed twice and not archived

Found by a tester of change streams and the archive (a model). A tester of client histories (a model) found the repeated events
too.

## Cause

The set has two shard identifiers and one log. A stream read it for both from the start, and the archiver kept the first one's
end.

## Fix

The registration's log entry marks the shard as new. Each identifier then has only the changes between its addition and its
removal, in streams and in the archiver. Refusing the `addShard` would have removed the only way to undo a removal.

## Test

`tests/regressions/streams/stream_repeats_events_of_readded_shard.py` and
`tests/regressions/streams/archiver_ignores_readded_shard.py` fail on commit 69cc460 and pass with the fix.
