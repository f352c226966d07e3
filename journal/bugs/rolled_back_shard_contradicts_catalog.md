# After a lost majority, a shard contradicted the catalog

**Found by:** A tester of the operator's tools (a model).

**Symptom:** The surviving member had missed catalog operations. Inserts into a range that had moved, or into a dropped collection,
were acknowledged after the recovery and lost. A listed unique index accepted duplicates. Newer collections failed with 262 for good.

**Cause:** Ownership, tombstones and indexes reach a shard only as steps of operations, and nothing repeated a step that the shard had
acknowledged.

**Fix:** The shard logs a term in which it agreed with the catalog. After an election that may have lost entries, it serves no router
and expires nothing until the config primary has compared its collections with the catalog. The primary aborts the shard's undecided
migration, and sends what is missing in this order: a migration's end, a shard key, ranges and names, indexes. It also sends missed
drops. A range that arrives without its documents is recorded as after `reset-shard`, so `restore --shard` loads it.

| Option | Why not |
|---|---|
| Compare the logged catalog version | A shard that was merely down is behind too, and a step follows its version |
| The config primary polls | The shard must stop before the config service can know |
| Refuse the shard until it is reset | It would give up every document for one missed index |

The first version also applied a running rename. A tester of this fix (a model) showed that the rename may still await its target's
drop: the source stopped serving, expired documents under the new name, and made `recover-config` fail. The repair now restarts the
rename instead (`repair_renames_source_early.py`).

**Cost:** A power cut of a whole shard is such an election. Its shard then needs the config primary, and two round trips, before it serves.

It also left a shard whose documents violate a lost unique index to the operator's `dropIndexes`, which waited for that very shard
if the index had an expiry or another build had started. The config primary now removes that index, and logs an error
(`lost_unique_index_blocks_shard.py`).

Its steps also waited for a second shard to log the catalog's version, and no longer do (`repair_waits_for_second_shard.py`).

**Limits:** If the surviving documents cannot be indexed for another cause, the whole shard stays refused,
with that cause in its errors, until the index is dropped. For a lost shard key, see `lost_shard_key_blocks_shard.md`. For the session marks of a lost move, see `restore_shard_applied_retry_again.md`. Under a config primary of commit
69cc460 nothing is compared.

**Test:** `tests/regressions/operations/rolled_back_shard_contradicts_catalog.py`, `ShardRollbackScenario`.
