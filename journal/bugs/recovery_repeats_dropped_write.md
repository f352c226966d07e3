# A retry across a drop was applied again after recover-config

**Found by:** A tester of documented and suspected bugs (a model).

**Symptom:** The dropped document existed again.

**Cause:** Only the catalog linked a name to the session marks of its dropped incarnation, and the shards deleted those marks once
the catalog held them.

**Fix:** Shards keep the marks until they expire, and record the names that a drop or a rename has ended. The recovered catalog
collects the marks again. That costs their disk space for 24 hours. Marks that only a removed or discarded shard held are still
lost.

**Test:** `tests/regressions/known/recover_config_repeats_dropped_write.py`,
`ConfigRecoveryScenario.FormerNameKeepsTheMarksOfARenamedCollection`.
