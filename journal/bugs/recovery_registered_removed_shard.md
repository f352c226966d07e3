# recover-config registered a removed shard again

**Found by:** A tester of the operator's tools (a model), by reading; then shown on real processes.

**Symptom:** A shard was removed after the backup, and still ran. After `recover-config --backup`, it was registered and not draining, so the
balancer could move ranges to a shard whose data the operator may delete.

**Cause:** The recovery compared the named shards with the shards' latest list only to find missing ones.

**Fix:** It leaves out, with a notice, a shard that a config service has claimed, that owns no range and that the latest list lacks.

**Limit:** Shards log no list before their config service is upgraded from commit 69cc460.

**Tests:** `tests/regressions/operations/recovery_registers_removed_shard.py`; `RecoveryPlanTest.OnlyAnUnlistedShardWithoutRangesIsRemoved`.
