# A spilled sort with a limit failed with code 175

**Found by** a tester of queries (a model).

**Symptom:** One shard followed the sort's index, and another's results made the router spill. Beside updates, every such query failed with "the index scan has lost its snapshot".

**Cause:** A shard keeps no snapshot for a sorted batch that reaches the limit, but the spilling router read on.

**Fix:** A shard's stream is complete once it has sent as many sorted documents as the limit.

**Test:** `tests/regressions/queries/spilled_sort_reads_without_snapshot.py`.
