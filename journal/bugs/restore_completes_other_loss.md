# restore --shard marked a loss as restored that it had not loaded

**Found by:** Reading `plan_restore_completion` (a model).

**Symptom:** A shard loses ranges of one collection twice, as by a reset and then a rollback. A backup from between the two restored the second loss, and the
earlier backup was then refused for the first.

**Cause:** The request named a loss by its replica set, which a rollback does not change.

**Fix:** It names one loss, by its set and its time.

**Tests:** `tests/regressions/operations/restore_completes_other_loss.py` and `src/config/reconciliation/shard_reset_test.cc`.
