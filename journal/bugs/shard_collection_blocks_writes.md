# shardCollection blocked writes for the whole copy

**Found by:** A tester of routing (a model).

**Symptom:** While 600,000 documents got a new shard key, writes failed with 262.

**Cause:** The copy had no way to follow changes, so it paused them.

**Fix:** The primary collects the keys that change, and copies in rounds. A round takes a snapshot, removes the changed documents'
copies as the previous snapshot has them, inserts their new versions, and copies further documents. The new layout therefore always
equals a prefix of one snapshot, and a unique index refuses only documents that coexisted. Writes wait for the last round, and while
4,096 keys or 4 MiB have changed, so a round stays short at any rate of writes. No log entry is new; a failover restarts the copy.

| Option | Why not |
|---|---|
| Every write maintains both layouts | It changes the write path, and a write could fail for the future key |
| One snapshot, then all changes | It pins the store for the whole copy, and the backlog has no bound |

A tester of this fix (a model) found a deadlock: a paused write above 256 KiB kept the shard's lock on large writes, which the copy
needed to end the pause. Copies now have their own lock (`large_writes_stall_shard_collection.py`).

With six writers, 100,000 documents and two killed primaries, the command took 14.7 s, and the slowest of 15,700 writes 56 ms.

**Test:** `tests/regressions/routing/shard_collection_blocks_writes.py` and `shard_collection_under_changes.py`;
`SchemaChangesTest.RekeyingKeepsWritesThatArriveDuringTheCopy`.
