# A hashed shardCollection waited for a dead shard

**Found by:** The author of `new_database_placed_on_dead_shard.md` (a model).

**Symptom:** With one of three shards down, the command failed with 262, and the collection stayed in its creation.

**Cause:** Every shard that was not draining got ranges.

**Fix:** The command first asks every shard for its primary, and divides the same number of ranges among those that answer. The monitor's last result
would also leave out a shard that has just returned.

**Cost and limit:** One call to each shard, and up to 1 s while one is down. A shard that dies after its answer is still awaited.

**Test:** `tests/regressions/clients/hashed_collection_waits_for_dead_shard.py`.
