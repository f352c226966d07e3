# The conversion of keys brought back a deleted document

**Found by** a tester of the recent fixes (a model).

**Symptom:** The upgrade from b21c06d interrupted a move. A document at the range's bound was deleted afterwards, and
returned when the adjacent range moved to the former recipient. Commit 69cc460 has the bug too.

**Cause:** The conversion moved the recipient's partial copy to its new key, outside the range that the cleaner removes.

**Fix:** A document that the shard does not own keeps its key.

**Tests:** `tests/regressions/upgrade/converted_orphan_returns.py`, which showed the bug in 5 of the tester's 6 runs.
