# A cluster's stream reported the admin database

Found by a tester of open leads (a model). MongoDB's does not.

## Cause

The empty scope selected every name.

## Fix

The router omits events of `admin`, `config` and `local`.

## Test

`tests/regressions/leads/unlisted_reply_differences.py admin` fails on commit 69cc460 and passes with the fix.
