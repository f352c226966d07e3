# restore --shard, killed above the limit of refused documents, undid deletes

**Found by:** A tester of recent fixes (a model).

**Symptom:** With over 100,000 refused documents, the repetition of a killed command brought back 100 of 100 deleted documents.

**Cause:** At the limit, a load began at the file's first batch instead of the interrupted one. That batch's lower transaction number was refused, so
the load drew a new session, which has no retry records.

**Fix:** A load begins at the first batch only if the checkpoint's next batch is a new one, which the limit would skip.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
