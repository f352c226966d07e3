# A second archiver filled the gap of a lost majority

Found by a tester of the fixes of the archive (a model). A roll-forward then held an abandoned write beside later ones.

## Cause

The gap was only an absence of frames, and the second archiver had stopped before the abandoned writes.

## Fix

The archiver that saw them writes a file that marks their end, and no roll-forward passes it. If no archiver saw them, a backup
that holds them can still be rolled forward with the new history; the manual says to take a new backup.

## Test

`tests/regressions/streams/second_archiver_joins_lost_history.py`
