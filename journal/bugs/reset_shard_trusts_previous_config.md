# `reset-shard` served empty ranges under a config primary of 0.2.0

Found by a tester of upgrades (a model). The command printed that the ranges were refused, and a count returned 50 of 100 documents.

## Cause

Only a config primary of 0.3.0 checked the cluster version. One of 0.2.0 ignored the fields that it did not know.

## Fix

The command reads the version from the list of shards, and refuses before it sends anything.

## Test

`tests/regressions/upgrade/reset_shard_trusts_previous_config.py` fails on commit ac39d7a7 and passes with the fix.
