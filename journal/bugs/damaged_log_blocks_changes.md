# One damaged byte in the primary's old log stopped its readers

Found by a tester of change streams and the archive (a model). Lagging streams and the archiver failed at every attempt, although
both followers had the entry.

## Cause

Only a trimmed log made a reader ask the followers.

## Fix

Damage and read errors do too, and the member logs `log_history_damaged`. The search by time passes over damage before its target.

## Test

`tests/regressions/streams/damaged_primary_log_blocks_changes.py` fails on commit 69cc460 and passes with the fix.
