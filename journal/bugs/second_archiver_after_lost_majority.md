# A second archiver filled the gap of a lost majority

Found by a tester of the fixes of the archive (a model). A roll-forward then held an abandoned write beside later ones.

## Cause

The gap was only an absence of frames, and the second archiver had stopped before the abandoned writes.

## Fix

The archiver that saw them writes a file that marks their end, and no roll-forward passes it. A backup that holds them while no archiver saw them
is [a separate case](roll_forward_of_given_up_backup.md).

## Test

`tests/regressions/streams/second_archiver_joins_lost_history.py`
