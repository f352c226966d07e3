# A repair removed a unique index because of a range that had moved away

**Found by** a tester of the recent fixes (a model).

**Symptom:** A shard lost a `shardCollection`, a move and the build of a unique index. Its repair removed the index from
the catalog, although no owned document violated it, and another shard then accepted a duplicate.

**Cause:** The repair's re-keying built the catalog's indexes over all of the shard's former documents, before the next
step took the donated range away.

**Fix:** The re-keying builds no secondary index. The repair of indexes builds them, after that of the ranges.

**Tests:** `tests/regressions/operations/repair_removes_index_for_moved_range.py`.

The first version caused [another bug](repair_of_shard_key_never_ends.md).
