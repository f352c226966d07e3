# PyMongo committed half of a transaction

**Found by** a tester of libraries and drivers (a model).

**Symptom:** Beside a stalled shard, 8 of 16 transactions that began with a `bulk_write` of two commands committed only the second, and reported success.

**Cause:** The router refused the second command with 462, aborted the transaction, and added `RetryableError`. The driver sent that command to another router, with `startTransaction`.

**Fix:** No statement has that label, and no router starts a number twice. See [the rules](../error_outcomes.md).

**Cost:** After a refused first statement, the driver repeats the application's callback and not only the statement.

**Tests:** `tests/regressions/libraries/transaction_loses_first_half_of_bulk_write.py`.
