# A violated index blocked a shard's repair during a rename or shardCollection

**Found by:** A tester of the fix of `lost_unique_index_blocks_shard.py` (a model).

**Symptom:** Every collection of the shard failed with 262. During a rename, neither `dropIndexes` nor `drop` ended that.

**Cause:** The index was removed only while no such operation ran, and the operation waited for the shard's confirmation.

**Fix:** It is removed in every state. A rename goes on without it, and each owner deletes its entries. A re-keying keeps it, so it fails on the duplicates.
Aborting the re-keying was rejected, because a delayed request could still switch the shard.

**Test:** `tests/regressions/operations/repair_waits_for_running_operation.py`.
