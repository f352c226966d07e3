# A transaction's write beyond `maxTimeMS` got a transient error

**Found by** a tester of the design (a model).

**Symptom:** The write failed with 262, and `with_transaction` repeated it for two minutes.

**Cause:** A call with an unknown outcome bypassed the dispatcher's translation of timeouts.

**Fix:** The [one translation](../error_outcomes.md) answers 50 to any statement that times out at its `maxTimeMS`.

**Cost:** A statement that waits for a silent shard until its `maxTimeMS` is not repeated either, as in MongoDB.

**Tests:** `tests/regressions/design/transaction_write_misreports_max_time.py`.
