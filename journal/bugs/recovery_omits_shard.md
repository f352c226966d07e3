# recover-config omitted a shard

**Found by:** A tester of documented and suspected bugs (a model).

**Symptom:** With a backup older than the last `addShard`, the command exited with 0, and a collection of that shard had 0 of 100
documents.

**Cause:** Only a gap in a sharded collection revealed a missing shard.

**Fix:** Every shard logs the list of shards. The recovery refuses, before any change, if a set of the latest list is missing or
an unnamed shard reports ranges. `--discard SHARD` declares one lost, and is refused while a member runs with its data. The
catalog keeps the request's checksum, so a repetition after a lost reply succeeds.

**Test:** `tests/regressions/known/recover_config_omits_shard.py`, `RecoveryPlanTest.LatestListOfShardsDecidesWhichIsMissing`,
`ConfigRecoveryScenario.ShardWithoutRangesMustBeNamedToo`.
