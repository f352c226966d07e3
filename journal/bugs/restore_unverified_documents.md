# A restore inserted documents before it had verified them

Found by a tester of single disk faults (a model). A bit inverted in the second read of a file was inserted before the checksum
failed, and the repeated `restore --shard` kept that document.

## Cause

A file has one checksum, at its end.

## Fix

The verification pass records the running checksum after each batch of 1 MiB in memory, and the load compares it before it inserts
the batch. Storing them would have changed the format and left older backups unprotected.

## Test

`tests/regressions/disks/restore_inserts_unverified_documents.py` fails on commit 69cc460 and passes with the fix.
