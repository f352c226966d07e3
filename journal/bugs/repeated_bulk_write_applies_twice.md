# The manual's advice applied a bulk write twice

**Found by** a tester of clients and connectors (a model).

**Symptom:** PyMongo sent a `bulk_write` as two commands, and raised the second one's `NoWritesPerformed`. The manual said to repeat the call.

**Cause:** The label speaks of one command, and a router cannot tell which commands form a call.

**Fix:** The manual advises a repetition only for a call that writes one document, and a transaction otherwise. The script now follows that advice, so it also passes on 0.3.0.

**Tests:** `tests/regressions/clients/repeated_bulk_write_applies_twice.py`.
