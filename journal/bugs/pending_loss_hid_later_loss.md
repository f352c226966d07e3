# An unrestored loss hid a later one

**Found by:** A tester of the operator's tools (a model).

**Symptom:** After a lost majority, a range returned without its 100 documents. Nothing was logged, and `restore --shard` refused the backup that held them.

**Cause:** The repair records a loss once, although it may be repeated. It took any unrestored loss of the same keys and set for its own, also one from an
earlier reset that no backup could complete.

**Fix:** The loss records the shard version that the repair installs. Only a loss with that version, whose load has not begun, counts as the same.

**Limit:** Two rollbacks across the same move, with no load in between, still count as one loss. This is from reading.

**Test:** `tests/regressions/operations/pending_loss_hides_later_loss.py`.
