# A second archiver hid the archive's end

Found by a tester of change streams and the archive (a model). After a second archiver had stopped, a roll-forward ended there,
and a restart of the first left a gap.

## Cause

The end was taken from the file with the latest start.

## Fix

The end is the latest of all files. Of a file that starts over an hour earlier only the first frame is read, because a writer puts
no other late frame there. Before it reports a gap, the archiver looks for the end again.

## Test

`tests/regressions/streams/second_archiver_hides_archive_end.py` and
`tests/regressions/streams/archiver_restart_leaves_gap_after_second_archiver.py` fail on commit 69cc460 and pass with the fix.
