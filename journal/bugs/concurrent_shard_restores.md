# Two restore --shard commands ran at once

**Found by:** Reading the fix `second_restore_keeps_old_documents.md` (a model).

**Symptom:** The first command was paused during its load, and exited with 0 in each case.

| The second command | Result, of 60,000 documents |
|---|---|
| Loaded the same backup; then a client deleted every document | 59,000 returned |
| Loaded a later backup | 59,000 had the other backup's version |
| Was killed while it loaded a later backup; the first was repeated | 938 had the other backup's version |

**Cause:** A command read the catalog once, and the catalog recorded only the first backup.

**Fix:** Each command records a higher `load_number` before it loads a collection, and only the highest can complete. Commands with one backup share
their sessions, with that number in the upper half of the transaction number, so the shards' high-water marks refuse the earlier command's inserts.
The catalog also records a second backup. A check of the catalog before each batch was rejected, because a paused command would still insert one batch.

**Limit:** An earlier command with another backup loads to its end before it fails. The later one then also fails, and names that backup.

The checkpoints of `repeated_shard_restore_undoes_deletes.md` have since replaced the transaction numbers and removed this limit.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
