# An exhausted coordinator could not drop its last collection

**Found by** a tester of all promises (a model).

**Symptom:** The drop failed with 262, and freed nothing.

**Cause:** It waits for the removal of the records of finished commits, and that waited for the log's capacity.

**Fix:** The removals need no capacity. They are bounded, because no commit adds a record without it.

**Tests:** `tests/regressions/transactions/unfinished_commit_blocks_drop.py`.
