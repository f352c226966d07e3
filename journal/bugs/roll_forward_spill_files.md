# A roll-forward trusted its temporary files

Found by a tester of single disk faults (a model). One inverted bit or a short read of a partition file became part of a backup
that verified.

## Cause

The files had no checksum, and the output was not read back.

## Fix

Each block has a checksum in memory. Every output file and the manifest are read back.

## Test

`tests/regressions/disks/roll_forward_trusts_damaged_spill_file.py` fails on commit 69cc460 and passes with the fix.
