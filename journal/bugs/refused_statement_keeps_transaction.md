# A transaction committed after one of its statements had been refused

**Found by** a tester of the design (a model).

**Symptom:** After code 13, 72, 73 or 462 from the router's first checks, the commit applied the other statements.

**Cause:** Only a statement that had begun to run aborted its transaction.

**Fix:** The router aborts it where it encodes any error. The parser continues past an invalid field, so that it finds the session.

**Tests:** `tests/regressions/design/refused_statement_keeps_transaction.py`, `tests/regressions/transactions/overload_splits_or_prolongs_transaction.py`.
