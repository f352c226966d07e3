# The retry of an applied write was refused after a change of the catalog

**Found by** a tester of clients and connectors (a model).

**Symptom:** A `$text` update got code 27 after `dropIndexes`. An insert got code 61 after `shardCollection` on a field that had been an array.

**Cause:** The router refused the statement before any shard had looked for its record.

**Fix:** A retryable statement with such a refusal takes the path of an upsert without the shard key, which asks for the record first. One owner suffices for an insert, because a record from before the shard key accompanies every move.

**Cost:** Each such refused insert takes a call to a shard. A retryable write's code 27 is now in `writeErrors`.

**Tests:** `tests/regressions/clients/retry_fails_after_catalog_change.py`.
