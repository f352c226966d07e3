# A client without a login locked out all transactions

**Found by:** A tester of the design (a model).

**Symptom:** `hello` with `startTransaction` filled the router's table of 100,000 sessions in seconds, and users' transactions failed with 462.

**Cause:** Commands that need no privilege ran in transactions, and the table refused whoever came next.

**Fix:** Any command in a transaction needs a login. At the limit, the table refuses only a user who holds an equal share. The share is by user, because a
client chooses its application name. Evicting finished entries lost: they refuse a repeated `startTransaction`. The table can now exceed 100,000 by a half
for a second such user, a third for a third one, and so on.

**Tests:** `tests/regressions/design/anonymous_client_blocks_transactions.py`; `RouterSessionTest.OneUsersTransactionsLockOutNoOtherUser`.
