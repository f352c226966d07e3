# The archiver spun on a full disk, and its empty files hid a needed one

Found by a tester of change streams and the archive (a model). It left about 200 empty files a second. A tester of the suspected
bugs (a model) showed that such files make a roll-forward report a gap.

## Cause

A failed append was repeated at once, in a new file. A roll-forward read only the last of the files that start over an hour before
the backup.

## Fix

The archiver pauses for a second after any failure, and removes a file without a frame. A roll-forward reads the first frame of
every older file.

## Test

`tests/regressions/streams/full_archive_disk_exhausts_inodes.py` and
`tests/regressions/known/empty_archive_file_hides_needed_file.py` fail on commit 69cc460 and pass with the fix.
