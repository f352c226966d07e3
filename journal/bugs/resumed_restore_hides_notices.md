# A continued restore never said what it had omitted

Found by a tester of backups (a model). A TTL index stayed without expiry, and neither attempt printed the `collMod` that resumes it.

## Cause

The notices were in memory until the command returned, and the second attempt skipped finished collections.

## Fix

Each collection's notices are part of the progress record, and the command prints all of them.

## Test

`tests/regressions/backup/resumed_restore_hides_removed_ttl.py` fails on commit ac39d7a7 and passes with the fix.
