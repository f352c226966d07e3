# A removed shard could not be found

Found by a tester of change streams and the archive (a model). A restarted router failed a resumed stream with code 286, and a
restarted archiver never copied the last changes, although the shard still ran.

## Cause

The removal's change had only the identifier.

## Fix

It has the shard's record. A stream also tolerates two seconds without an answer, as in an election, before it reports the loss.
My first version waited for half of the request's time, which failed two simulator seeds whose client gave up earlier.

## Test

`tests/regressions/streams/stream_cannot_resume_across_running_removed_shard.py` and
`tests/regressions/streams/archiver_forgets_shard_removed_while_stopped.py` fail on commit 69cc460 and pass with the fix.
