# Deleted documents returned after an abandoned shardCollection

**Found by** a tester of the operator's tools (a model).

**Symptom:** `recover-config` abandoned a `shardCollection` during its copy. The collection later moved, was sharded on
another shard, and had a range moved back. Up to 2,814 of 3,000 deleted documents were then live again.

**Cause:** Only the re-keying itself removed its partial copy. A recipient without ranges assumed that it had no
documents, and adopted the layout that held the copy.

**Fix:** The recovery's change of the key version removes the unused layout, and ends a re-keying that still runs, which
would otherwise switch to an incomplete copy. A shard without ranges also removes it before it gains one, by a move or a
repair, which covers copies that commit 69cc460 left.

**Tests:** `tests/regressions/operations/abandoned_sharding_resurrects.py` and `PartialRekeyingTest`.
