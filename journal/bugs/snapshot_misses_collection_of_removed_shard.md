# A snapshot read a dropped collection as empty once its shard was removed

**Found by** a tester of transactions (a model).

**Symptom:** A transaction and a snapshot session counted 5 documents and then 0.

**Cause:** Only a former owner records that a name has ended, and the router asked only the shards in its current list.

**Fix:** The router lists the shards afresh, asks them, and then reads the config service's changes since the snapshot. A removal among them fails the read with 246.

**Cost:** Two or three more calls to the config service for each absent collection that a snapshot reads.

**Tests:** `tests/regressions/transactions/snapshot_misses_collection_of_removed_shard.py`.
