# restore --shard loaded keys that were lost twice from two backups

**Found by:** A tester of recent fixes (a model).

**Symptom:** After two resets, of one shard or of two between which a range had moved, a second backup brought back the documents that clients had
deleted since the first backup's load.

**Cause:** The rule of one backup was checked per loss, and the second loss had no load yet.

**Fix:** The command and the config service refuse a load if a load of other files has begun for common keys since this loss, and both backups precede
both losses. A backup from between the losses holds other documents, and is still accepted. Skipping the common keys instead was rejected: the
command would exit with 0 without that backup's documents.

**Limit (by reading):** If two later losses have been loaded from two different backups, an earlier loss that overlaps both refuses every backup. Its
other keys then need `--collection` and `--as`.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
