# A retry failed with 175 although nothing was dropped

Found by a tester of client histories (a model). An update of a missing collection matched nothing, another client created the
collection, and the update's retry failed with 175.

## Cause

The new collection inherits the mark of that write like the marks of a dropped predecessor, and refuses its number.

## Fix

After code 175, the router asks the config service about a retryable command that cannot insert and has no result yet. If the stored mark
says that this number found no collection, every statement matches nothing. Carrying that flag to the shards was not chosen: it changes
their stored marks and every way in which a statement is answered.

Each such 175 costs one request to the config service.

## Test

`tests/regressions/history/retry_after_first_insert.py`
