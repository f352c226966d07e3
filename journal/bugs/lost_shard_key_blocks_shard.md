# Documents that violated a lost shard key blocked their shard

**Found by:** The author of `rolled_back_shard_contradicts_catalog.md` (a model).

**Symptom:** After a lost majority, the surviving member had a document with an array in the lost shard key, or duplicates of a unique one. Every collection
of the shard failed with 262, and the manual's only remedy was to drop the collection.

**Cause:** The repair repeats the re-keying, which fails on such documents, and no client can change them before the repair.

**Fix:** A violated unique index is removed, as in the repair of indexes; that also ends a shard key's uniqueness. A document without a valid key
is written to a synced file on the primary, and left out. The first re-keying succeeded, so a lost write had deleted or replaced that version.
Making the collection unsharded again was rejected, because its ranges may have moved.

**Limit:** A lost index that fails for another cause still blocks the shard until `dropIndexes`, which worked for an array under a hashed index. By reading, that command waits during a rename.

**Test:** `tests/regressions/operations/lost_shard_key_blocks_shard.py`.
