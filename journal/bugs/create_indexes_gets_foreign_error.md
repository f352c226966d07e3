# A command failed with another client's duplicate key error

Found by a tester of plain use (a model). A `createIndexes` of one plain index failed with 11000 while another client's build of that
index and a unique one failed. So did a `shardCollection` without `unique` beside one with it.

## Cause

A waiting request adopted the error of any running operation that included its own work.

## Fix

It adopts the error only if it asks for all of that operation's work. Otherwise it runs afterwards.

## Test

`tests/regressions/routing/create_indexes_gets_foreign_error.py`
