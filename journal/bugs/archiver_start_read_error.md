# One failed read at the archiver's start left a gap

Found by a tester of single disk faults (a model). The archiver continued from time zero, found that history lost, and skipped to
the present.

## Cause

The error of the search for the end of the files was only logged.

## Fix

A gap is reported only after that search has succeeded, or has failed 30 times, so that one unreadable file does not stop the
archiver for good. The search also syncs the last file, because a killed predecessor may have left its last frame in the page
cache; that part has no test.

## Test

`tests/regressions/disks/read_error_at_archiver_start_leaves_gap.py` fails on commit 69cc460 and passes with the fix.
