# A load that is resumed after a second loss undoes deletes

**Found by** a tester of the recent fixes (a model).

**Symptom:** `restore --shard` was killed during its load, and the same keys were then lost again: with the same shard,
or with one to which their range had moved. The two losses were loaded by two commands, and documents that a client had
deleted between them returned.

**Cause:** A load records its backup and the losses that it covers only at its first start, so a resumed load and the
later loss's load both insert those keys.

**Fix:** A [lost range](../lost_ranges.md) accepts no delete before its load has finished, and no load afterwards. That also fixes the batches that were
repeated when the config service, and with it the last checkpoints, was lost during a load.

**Tests:** `tests/regressions/operations/interrupted_shard_restore.py`, with `second_reset` and `config_loss`.
