# restore --shard brought back deleted documents when it was repeated late, or with another backup

**Found by:** The author of [the checkpoints](repeated_shard_restore_undoes_deletes.md) (a model), as their limits.

**Symptom:** A command was killed, and a client deleted what it had loaded. A repetition with another backup brought back all 11,681.
One with the same backup, 33 minutes later, brought back all 3,000 and exited with 0. With the fix, that run brought back none and inserted the other 197,000.

**Cause:** Checkpoints are positions in one backup's files. For the batch after the last checkpoint, the shards' retry records answer, and those
expired after 30 minutes.

**Fix:** The catalog records a checksum of the collection's files when a load begins, and refuses a load of other files. The command leaves that
collection unchanged, loads the others and fails. The files decide and not the time, because two roll-forwards to one time may be partitioned
differently. Shards keep the records of the command's sessions while their copy of the catalog's losses has an unrestored one for the collection.

**Rejected:** Records that never expire would be scanned every minute for good. Skipping a batch of unknown outcome would lose documents.

**Cost:** If the first backup is lost during its load, the operator restores another under a new name and copies the missing documents.
An unfinished load keeps the records of one batch per file.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
