# unique: true accepted a partial index

**Found by:** Testers of routing and of operations (models).

**Symptom:** Two documents with one shard key were stored under `unique: true`, and no backup of them restored.

**Cause:** `shardCollection` took any unique index on the same fields for the shard key's, also a partial or sparse one. A restore
then loaded the documents under a full unique index.

**Fix:** `enforces_unique_shard_key` requires a full index. `shardCollection` builds one if it is missing. For a collection that
already lacks it, listings report `unique: false` and a restore shards it without the option.

**Test:** `tests/regressions/routing/unique_shard_key_not_enforced.py`; `operations/unique_shard_key_backup_unrestorable.py
--previous` restores a backup of 69cc460.
