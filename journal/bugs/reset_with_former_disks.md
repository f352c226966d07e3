# reset-shard registered a shard's former disks

Found by a tester of the operator's tools (a model). The shard served old documents under its old list of indexes, so a unique
index accepted duplicates.

## Cause

The claim refused a set with collections only if no config service had claimed it.

## Fix

The config service reads the set's catalog first and requires that it has no collection. It records that set as the successor
before it creates any there, so that a repetition can continue.

## Test

`tests/regressions/operations/reset_shard_accepts_former_disks.py` fails on commit 69cc460 and passes with the fix.
