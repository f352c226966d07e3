# One polygon exhausted a shard's memory or blocked its loop

Found by a tester of inputs (a model). A `$geoWithin` of two combs took each primary past 2 GiB. A stored star of 7,000 vertices made every index scan block the loop for 1.5 s, a validator with one stopped the shard,
and a query with one of 32,000 kept a router's thread busy long after its `maxTimeMS`.

## Cause

Boost stored every crossing, and validated in quadratic time, while both were charged by the vertex. A scan of a multikey index derived a document's keys, with that validation, before it opened its budget.

## Fix

A relation ends at the first crossing, and charges each edge that it tests. Validation takes O(n log n) time, and is no part of deriving keys.
Deriving cells, terms or collated keys charges the attempt on the loop, so scans and writes move to the background above about 6 KB of such values.

The same script's insert with a long field name was quadratic because a text index copied the name for each array element. The name is now cut, as the rest of the path was.

An `$or` of 5,000 `$geoIntersects` of 64 points each took the primary to 950 MB for its index intervals. Above 300,000 such intervals, the collection is scanned instead.

## Test

`tests/regressions/inputs/geo_within_exhausts_shard_memory.py`, `geo_index_scan_blocks_shard.py`, `abandoned_work_occupies_threads.py`, `geo_branches_exhaust_shard_memory.py`, and `validator_compilation_stops_shard.py --polygon`.
