# A shard that died during a rename blocked the other shards

**Found by:** Reading the fix `commands_wait_for_dead_shard.md` (a model).

**Symptom:** Both names failed with 262 on the healthy shard until the dead one returned.

**Cause:** An owner that has logged the rename serves nothing until the catalog commits it, and that needs every owner.

**Fix:** Nobody has used the new name before that commit, so the former one can always be given back. When an owner's calls have
failed for 1 s, the primary raises the routing version, and each owner that answers gets the former name at a higher shard version.
The rename is repeated at a still higher one when all have answered. Going back to the first version was rejected: a delayed reversal
could then undo the completed rename. Owners also keep serving while the marks of a dropped target are collected.

The same reversal abandons a rename that commit 69cc460 began on a table above 64 MiB. A target that it has dropped stays dropped.

**Limits:** The target's name stays unavailable until the rename ends. An owner of commit 69cc460 keeps waiting.

**Test:** `tests/regressions/routing/rename_blocks_healthy_shards.py`, `tests/regressions/upgrade/stuck_rename_survives_upgrade.py`.
