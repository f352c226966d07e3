# restore --shard loaded another cluster's backup

**Found by:** A tester of the operator's tools (a model).

**Symptom:** With two clusters created under commit b21c06d, the command loaded staging's backup into production, exited with 0, and then
refused production's own.

**Cause:** An equal incarnation counted as proof of the same cluster. Commit b21c06d counts incarnations from 1, and later ones take them from
the clock's second.

**Fix:** The backup must share a replica set with the cluster: the config service, a registered shard, or a set that `reset-shard` has
replaced, which each loss now records.

**Second fix:** `--collection` discarded the backup's identifiers, so the command still accepted staging's backup with it. A model found this by
reading. They are now kept. A backup taken by b21c06d has none. It is now refused if one of its incarnations is another collection in the cluster, or
was created there after the backup.

**Third fix:** Such a backup was still accepted if both clusters had created the same collections in the same order, and nothing in it tells them apart.
It now needs `--assume-same-cluster`. Every other backup must name the config service, or one that `recover-config` has replaced. The comparisons of
incarnations and of shards are deleted.

**Test:** `tests/regressions/operations/shard_restore_accepts_foreign_backup.py`, also with `--collection`, `--old-backup` and `--late-backup`.
