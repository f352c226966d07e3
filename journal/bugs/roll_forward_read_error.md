# A roll-forward took an I/O error for an empty archive

Found by a tester of single disk faults (a model). One failed `access()` gave exit status 0 and none of the archived writes.

## Cause

`path_exists` answered false for every error.

## Fix

The archive code lists or opens the path and accepts only ENOENT as absence. A read that returns fewer bytes than the file has is
an error too.

## Test

`tests/regressions/disks/roll_forward_takes_error_for_empty_archive.py` fails on commit 69cc460 and passes with the fix.
