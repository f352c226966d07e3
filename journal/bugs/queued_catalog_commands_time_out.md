# Queued catalog commands timed out while their queue advanced

**Found by** a tester of the core (a model).

**Symptom:** Of 40 `moveRange` commands beside a repeated `createIndexes`, 21 failed with code 262 after 10 s. Commit
69cc460 completed all.

**Cause:** The other command revoked the waiters' tickets. At the end of each move they got new ones, so no request
waited for the second after which the config service reports progress.

**Fix:** A refusal that follows the end of an awaited operation counts as progress.

**Tests:** `tests/regressions/routing/queued_catalog_commands_time_out.py`.
