# restore --shard loaded another cluster's backup

**Found by:** A tester of the operator's tools (a model).

**Symptom:** With two clusters created under commit b21c06d, the command loaded staging's backup into production, exited with 0, and then
refused production's own.

**Cause:** An equal incarnation counted as proof of the same cluster. Commit b21c06d counts incarnations from 1, and later ones take them from
the clock's second.

**Fix:** The backup must share a replica set with the cluster: the config service, a registered shard, or a set that `reset-shard` has
replaced, which each loss now records.

**Limits:** A backup taken by b21c06d has no identifiers, so its incarnations and names still decide. A cluster's own backup is refused if the config
service was lost and every shard of the backup removed since; `--collection` with `--as` still restores it.

**Test:** `tests/regressions/operations/shard_restore_accepts_foreign_backup.py`.
