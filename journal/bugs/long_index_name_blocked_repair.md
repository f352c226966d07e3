# A lost index with a long name blocked a shard's repair

**Found by:** A tester of recent fixes (a model).

**Symptom:** A lost index with a name of 5,000 bytes refused a surviving document. It was not removed, and the shard served no collection.

**Cause:** The config primary finds the index by its name in the build's error message, which was truncated to 4,096 bytes.

**Fix:** The outcome of a shard's operation, of which a reply has only one, keeps 72 KiB of its message. Matching the truncated name was rejected,
because it could remove a second index with the same prefix.

**Test:** `tests/regressions/operations/long_index_name_blocks_repair.py`.
