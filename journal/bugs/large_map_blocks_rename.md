# The rename of a collection with a very large map never ended

**Found by:** Testers of limits and of routing (models).

**Symptom:** With 7,000 bounds of 15 kB the collection stayed in RENAMING, both names failed with 262, and the config service kept
electing.

**Cause:** The last step logs the whole map, which the log refuses above 96 MiB, after the shards have taken the new name. Nothing
limited a map, and one above 128 MiB cannot be sent to a router either.

**Fix:** A split may not take a map above 64 MiB, and a rename of a larger one is refused before it changes anything. Logging a
rename without its ranges would need an entry that members of 69cc460 apply differently, and would leave the limit on replies. A
rename that 69cc460 has already begun on such a map is not repaired.

**Test:** `tests/regressions/limits/large_map_blocks_rename.py`.
