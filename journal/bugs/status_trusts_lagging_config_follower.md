# `cluster status` reported no shard just after the first `addShard`

Found by a single failure of `operations/cluster_set.py` in a run of all tests.

## Cause

The status takes the list of shards from any config member, so that it works without a primary. A follower had not applied the entry yet, and an empty list is a critical problem.

## Fix

An empty list is read again from the primary, if one answers.

## Test

`tests/regressions/operations/status_trusts_lagging_config_follower.py` fails on commit ac39d7a7 and passes with the fix.
