# A shard on a disk of 69cc460 skipped its repair

**Found by** a tester of the operator's tools (a model).

**Symptom:** A shard lost its majority and recovered from disks of before the upgrade. It served at once: inserts into a
range that had moved away were acknowledged and lost, and a unique index accepted a duplicate. A survivor that had been
down since before `addShard` was not repaired either.

**Cause:** A confirmed term of zero meant that no confirmation was needed, and the first catalog version that the shard
logged then confirmed the present term.

**Fix:** Zero is a term like any other. Only the claim of an unused shard, `recover-config` and the config primary's
comparison confirm a term. The primary watches for the need throughout its term, because a shard that has lost its claim
learns of it later.

**Tests:** `tests/regressions/operations/pre_upgrade_disk_skips_repair.py`, with and without `--survivor`.
