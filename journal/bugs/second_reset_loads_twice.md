# After two resets, restore --shard loaded every document twice

**Found by:** A tester of the operator's tools (a model).

**Symptom:** A client deleted 20 documents during the command. All were back when it exited with 0.

**Cause:** Each reset records its own loss, and each loss was loaded by itself.

**Fix:** When a load begins, the catalog removes from its loss the keys of another whose load of the same files began after both losses. The command
takes the latest loss first. Removing the keys at the reset was rejected: a backup from between the two resets lacks the first loss's documents, and
the earlier backup could then not supply them.

**Superseded** by [lost ranges](../lost_ranges.md), whose load merges with no write. Its test is
`tests/regressions/operations/interrupted_shard_restore.py`.
