# After recover-config, a shard that was reset could not be restored

**Found by:** A tester of the fixes to the repair commands (a model).

**Symptom:** The config service was lost between `reset-shard` and `restore --shard`. The restore was then refused, which left 49 of
100 documents. If the loss followed the reset at once, `recover-config` asked for the shard's former set.

**Cause:** Only the catalog held the lost ranges, and the shards logged a new list of shards after the command had returned.

**Fix:** The list includes the lost ranges, and the recovery copies them. `addShard`, `reset-shard` and the last `removeShard` wait
up to 300 ms for the shards to log the list.

**Test:** `tests/regressions/operations/recover_config_after_reset.py`, also with `--immediately`.
