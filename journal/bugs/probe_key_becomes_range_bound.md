# The balancer stored a range bound that is no shard key

Found by a tester of global indexes (a model). After a few seconds of look-ups or keyless updates that matched nothing, `sh.status()` failed for good with "malformed encoded key".

## Cause

Such requests use a probe key: a range's lower bound and a zero byte. Shards sampled it as load, and the balancer cuts ranges at sampled keys.

## Fix

A shard exports only samples that a client could name as a bound; the others still count toward its load. A restore omits malformed bounds.

The config primary repairs stored ones at the start of its term and every ten minutes, also while the balancer is stopped: it gives the keys between the probe and its shard key, at most one document, to the
range above, and merges the two. Making `config.chunks` skip such ranges lost, because it would list that document under the wrong shard.

## Test

`global_indexes/missed_lookups_corrupt_range_bound.py`, also with `keyless`, and `upgrade/malformed_range_bound_is_repaired.py`, in `tests/regressions`. Each fails on commit ac39d7a7 and passes with the fix.
