# A stalled archiver appended to a deleted file

Found by a tester of change streams and the archive (a model). The retention rule deleted the open file of a paused archiver,
which then wrote to it for up to an hour with current metrics.

## Cause

The writer never looked at the path again.

## Fix

It reads each frame back through the path. A failure starts a new file with the same frame.

## Test

`tests/regressions/streams/archiver_appends_to_deleted_file.py` fails on commit 69cc460 and passes with the fix.
