# `_id_` had no order under a hashed `_id`

**Found by** a tester of clients and queries (a model).

**Symptom:** Under `{_id: "hashed"}` a sort by `_id` failed with code 292, and each page by `_id` examined the whole collection.

**Cause:** `_id_` got no entries if `_id` was the only field of the shard key, also if it was hashed.

**Fix:** `shardCollection` adds an index that holds those entries, and `createIndexes` of `{_id: 1}` builds it for an existing collection.
The config service omits it from listings, and shards call it `_id_`. Giving `_id_` itself entries was rejected: a member of 69cc460 would not
maintain them. The index has a second field that no document has, so such a member treats it as any compound index. A config primary of 69cc460 lists it
as `waybill_id_order`.

A tester of this fix (a model) found that a cursor with the hint `_id_` changed from key order to the new entries between two batches, and
omitted documents. A later batch now follows its position, and does not resolve the hint again.

**Cost:** one index entry for each document of such a collection, which inserts, deletes and migrations write.

**Tests:** `tests/regressions/clients/hashed_id_has_no_id_index.py`, `tests/regressions/upgrade/mixed_index_scans.py`,
`tests/regressions/upgrade/hinted_id_scan_changes_plan.py`, `tests/cluster/index_scans.test.js`.
