# A roll-forward to before `dropDatabase` lost indexes, validators and views

Found by a tester of backups (a model). It exited with 0, and each view came back as an empty collection.

## Cause

Above 32 MiB of definitions, the entry that begins a database's drop omits them. The replay replaced each collection's metadata with that record.

## Fix

A record in the state DROPPING changes nothing in the replay, because a drop cannot be undone and no other change follows it.

## Test

`tests/regressions/backup/roll_forward_loses_indexes_of_dropped_database.py` fails on commit ac39d7a7 and passes with the fix.
