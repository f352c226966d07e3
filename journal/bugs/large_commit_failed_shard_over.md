# A commit with many index entries failed its shard over at every attempt

**Found by** a tester of transactions (a model).

**Symptom:** 9,000 inserts with 66 indexed elements each stalled the primary for 350 to 520 ms at the commit. A participant's successors each repeated that, with up to 20 elections.

**Cause:** The commit staged and applied 600,000 mutations in one turn. Only the entries of one document became a run.

**Fix:** The primary and each follower [merge the entries into runs in memory](../large_entries.md), in the background. The log is unchanged.

**Tests:** `tests/regressions/transactions/large_commit_causes_failover_loop.py`, and `limits/requests_at_limits_stop_no_loop.py many_arrays`.
