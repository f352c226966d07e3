# A removed shard acknowledged writes after a lost majority

**Found by:** A tester of the fix `rolled_back_shard_contradicts_catalog.md` (a model).

**Symptom:** The surviving member had missed the shard's removal. An idle router's insert into a former range was acknowledged and lost, also if the shard
had been added again.

**Cause:** The config primary confirmed every set that it did not list. A shard that is added again has a new identifier, and so shard version 0, which is
never above the one that it has kept.

**Fix:** An unlisted set is confirmed only if it has no range and no migration, or is the successor in a reset. Its refusals make routers refresh their
maps. A listed shard that has ranges but no shard version in the catalog is repaired at the routing version. Repairing an unlisted set too was
rejected, because that would delete the documents of a set that `reset-shard` has replaced.

**Test:** `tests/regressions/operations/removed_shard_accepts_writes.py`.
