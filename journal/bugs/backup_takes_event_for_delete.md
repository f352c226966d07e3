# A backup omitted a document that a prepared transaction had written twice

Found by a tester of the fixes to transactions (a model), before any release had it. About one backup in six beside such transactions lacked the document, and exited with 0.

## Cause

The fix of merged change events gave a second write a record with only its event. The backup, which applies prepared write sets itself, took that record for a delete.

## Fix

It skips such records.

## Test

`tests/regressions/backup/backup_omits_document_written_twice.py` fails on commit 5b29c4b9 and passes with the fix.
