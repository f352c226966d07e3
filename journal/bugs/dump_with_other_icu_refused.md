# `mongorestore` failed for the collations of a MongoDB with another ICU

Found by a tester of clients (a model), with code 161.

## Cause

A client's collation could name only this binary's version of ICU, or 57.1.

## Fix

A client's collation holds no keys, so any version number is replaced by the binary's. Stored metadata and requests between nodes still need the exact version.

## Test

`tests/regressions/clients/dump_with_collation_is_refused.py`.
