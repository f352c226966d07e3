# After any snapshot read, an update of a long indexed array failed its shard over

**Found by** a tester of transactions (a model).

**Symptom:** 16 plain updates of an array of 430,000 elements caused 12 to 15 elections.

**Cause:** The version history expanded the write's run into one version per index entry, in one turn, and then evicted them. An undo also restored all entries of a document in one turn.

**Fix:** [A version is one document](../large_entries.md), and shares the write's run. Only removals from unique indexes are hashed. An undo continues within a version.

**Tests:** `tests/regressions/transactions/snapshot_makes_array_update_fail_over.py`, and `limits/requests_at_limits_stop_no_loop.py long_array`.
