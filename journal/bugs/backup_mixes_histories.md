# A backup across a lost majority held two histories

Found by a tester of backups (a model). A transfer's balances were 100 and 0, and the backup exited with 0.

## Cause

A renewal of a hold is the same request as a first hold. A survivor that was behind the cut accepted it, and after `accept-loss` it served its older state as the cut. The backup never compared the positions in the replies.

## Fix

Every reply of a set must name the same last entry, also across `--resume`, which otherwise starts again.

## Test

`tests/regressions/backup/backup_mixes_histories.py` fails on commit ac39d7a7 and passes with the fix.
