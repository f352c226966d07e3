# Routers kept writing to a replaced set

Found by a tester of the operator's tools (a model). After `reset-shard --with`, the former members returned, and a router that
had been idle wrote to them.

## Cause

A router read the list of shards again only after a failure, and nothing told the former set.

## Fix

The config members end each router's relay poll when the list changes, and the router reloads it. The config primary also keeps
calling the former set until that has logged its retirement, after which it refuses routers. The retirement is a reserved config
identifier, so members of commit 69cc460 store it too.

A router that was paused together with the former set had missed that poll's end, and wrote to it on resuming (found by an
independent test of this fix, by a model). The router now notices a pause of a second or more by a late timer, as its user cache does.
It then holds every shard's reply until it has read the list from the config primary, or for a second if that does not answer. A reply
from a set that has been replaced is discarded and the request repeated. Checking the reply, not the request, also covers writes that
were in flight during the pause. It costs two timer wake-ups a second, and one read of the list per pause.

A router and the former set that are both cut off from the config service still work together. That cannot be told from an outage
of the config service, in which requests must continue; only a lease would end it, and would stop every shard in such an outage.
The manual says to keep the former hosts off.

## Test

`tests/regressions/operations/reset_shard_former_set_serves.py` fails on commit 69cc460 and passes with the fix.
`isolated_router_writes_to_former_set.py pause` fails on commit a4d1cbc and passes now; its `partition` case is expected to fail.
