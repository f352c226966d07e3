# `mongorestore` failed for the collations of a MongoDB with another ICU

Found by a tester of clients (a model), with code 161.

## Cause

A client's collation could name only this binary's version of ICU, or 57.1.

## Fix

A new collection, view or index has no keys, so any version number is replaced by the binary's. The first fix did that for queries too, which the differential test refused: a query that asks for another order must fail.

## Test

`tests/regressions/clients/dump_with_collation_is_refused.py`.
