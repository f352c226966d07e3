# A repeated restore --shard brought back deleted documents

**Found by:** A tester of the operator's tools (a model).

**Symptom:** The command loaded 99 of 100 documents, failed on a unique index and asked to be repeated. Clients deleted 50. The
repetition exited with 0, and all 50 were back. A killed command had the same effect.

**Cause:** The command inserted every absent document and recorded no progress, so it could not tell "not loaded" from "deleted since".

**Fix:** After each batch of 1 MiB, the catalog records the position in the file and the indexes of the refused documents. A repetition
sends only those and the rest of the file. The write identity of a batch follows from the preceding checkpoint, so the shards' retry records
answer for a batch that was sent but not recorded. Each collection is marked as restored when its load ends. A command that has been
taken over fails at its next checkpoint.

**Rejected:** Marking a collection as restored despite conflicts would leave the refused documents to the operator, and would not cover a killed
command. The shards' high-water marks alone last 24 hours, and do not say which documents were refused.

**Cost:** One catalog entry per batch. On a busy host, 80 MB took 1.5, 1.6 and 2.1 s, against 1.3, 1.3 and 2.4 s before. The catalog holds about 100,000 refused documents per collection; the load then stops early.

**Limit:** A lost config service may not have copied its last checkpoints to the shards. The batches since are then inserted again, with a
notice. This is from reading. [shard_restore_repeated_late_or_with_other_backup.md](shard_restore_repeated_late_or_with_other_backup.md)
removes two further limits.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
