# An applied write or a commit was reported as refused for overload

**Found by** a tester of libraries and drivers (a model).

**Symptom:** A router died before its reply, and the other one refused the retry. The driver raised 462.

**Cause:** The refusals of a handshake and of a commit lacked `NoWritesPerformed`, so they replaced the first attempt's network error.

**Fix:** Both have that label, and `UnknownTransactionCommitResult` for a driver that repeats the commit in a new call. See [the rules](../error_outcomes.md).

**Tests:** `tests/regressions/libraries/applied_write_reported_as_refused.py`, `tests/regressions/libraries/committed_transaction_reported_as_refused.py`.
