# A transaction's change events were merged, reordered and described differently

**Found by** a tester of clients and connectors (a model).

**Symptom:** An insert and a delete of one document had no event. A delete and an insert on two shards could be reversed. A `$set` of a subdocument had dotted paths.

**Cause:** The commit derived the events from each document's net change, without the statement's offsets, and equal times sorted by shard.

**Fix:** [Each write has its own event and its statement's number](../transaction_events.md). Events that 0.3.0 has logged stay as they are.

**Tests:** `tests/regressions/clients/transaction_merges_change_events.py`, `tests/regressions/clients/stream_reverses_shard_key_change.py`, `tests/regressions/clients/transaction_event_splits_assigned_value.py`, `tests/regressions/transactions/writes_differ_from_plain_writes.py`.
