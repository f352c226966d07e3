# reset-shard applied a rename that still waited

**Found by:** Reading the fix `rolled_back_shard_contradicts_catalog.md` (a model).

**Symptom:** While a rename waited for its target's shard, the source's shard was reset. The source then failed with 262 until the other shard returned.

**Cause:** The successor got the new name, in case the lost set had acknowledged the rename.

**Fix:** The reset first postpones the rename, which discards that acknowledgement, and gives the successor the former name. A repair does the same.

**Test:** `tests/regressions/operations/reset_renames_source_early.py`.
