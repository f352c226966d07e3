# A new database was placed on a shard that was down

**Found by:** A tester of the clients (a model).

**Symptom:** With one of three shards down, one new database in three accepted no insert until that shard returned.

**Cause:** The config service chose the shard with the fewest databases, whether or not it answered.

**Fix:** It prefers the shards that answered their last request for a primary. The membership monitor's result is up to 10 s old, so a command that
can create a database first asks every shard that is not yet known to be unreachable. The knowledge is not replicated, and is only a preference.

**Cost:** One call to each shard for a new database, and up to 1 s for the first one after a shard's death.

**Not changed:** A database stays on its shard if that dies later. For a hashed `shardCollection`, see `hashed_collection_waits_for_dead_shard.md`.

**Test:** `tests/regressions/clients/new_database_placed_on_dead_shard.py`.
