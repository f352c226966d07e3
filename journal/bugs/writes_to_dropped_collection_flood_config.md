# Updates of a dropped collection saturated the config service

Found by a tester of limits (a model). With 10,000 connections that sent retryable updates of a dropped collection, `createUser` took
12 s to over 30 s, and single updates waited for up to 61 s.

## Cause

Each such update logged its session's mark in an entry of its own, one entry at a time, and shared the limit on waiting requests with
the commands. The router took each timeout in that queue for progress.

## Fix

The waiting marks share one entry, take one turn in the log's queue, and have a limit of their own. Only a command's timeout can start
the router's timeout again. In one run of the script, `createUser` took 0.4 s, `shardCollection` 0.3 s and the longest update 0.9 s.

More such updates complete per second, so they fill the config service's log faster.

## Test

`tests/regressions/limits/writes_to_dropped_collection_flood_config.py`
