# The retry of an applied insert created a dropped collection again

**Found by** a tester of the core (a model).

**Symptom:** An insert was applied, its collection was dropped or renamed, and the driver retried. The retry failed with code 175, but left an empty collection under the old name.

**Cause:** Only the new incarnation compared the transaction number with the name's session marks.

**Fix:** Before a retryable write creates a collection, the router reads its session's mark from the config service. A config primary of 69cc460 refuses that read, and the
write then proceeds as before.

**Cost:** One more linearizable read for each write that finds no collection and would create it.

**Also changed:** The tester saw 14 of 600 concurrent first inserts fail with code 262, because the config service had forgotten the outcome of their creations. Such a write now looks the
collection up again. That has no test: six runs with 800 or 1,000 inserts, three of them with a paused router, did not show the error.

**Test:** `tests/regressions/clients/retry_recreates_dropped_collection.py`.
