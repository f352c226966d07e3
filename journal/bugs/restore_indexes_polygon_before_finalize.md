# A restore before `finalize-upgrade` wrote index entries that 0.3.0 cannot remove

Found by a tester of the fixes to recoveries and upgrades (a model), before any release had it. After a rollback and a delete, queries through the `2dsphere` index failed.

## Cause

A restore skips the check of a polygon's validity, because 0.3.0 has indexed some invalid ones. The check of the cluster version was part of it.

## Fix

A restore skips only the validity. Its index build fails and names `finalize-upgrade`, and the restore can continue after that.

## Test

`tests/regressions/upgrade/restore_adds_entries_before_finalize.py` fails on commit 4ececfdd and passes with the fix.
