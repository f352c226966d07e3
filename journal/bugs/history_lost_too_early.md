# "History lost" while the member with the history restarted

Found by a tester of the documented and suspected bugs (a model). A restart of two seconds gave a permanent gap in the archive,
and code 286 to streams.

## Cause

Any failure of the followers counted as agreement with the primary's answer.

## Fix

The reader asks each member, and reports the loss only if each has answered that it lacks the entries. The cost is availability:
with a trimmed log and a dead member, streams get a resumable error and the archiver waits, until that member is started or
replaced. A bounded wait would only have moved the false gap to a longer restart.

## Test

`tests/regressions/known/archiver_gap_while_member_restarts.py` fails on commit 69cc460 and passes with the fix.
