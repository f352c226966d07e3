# dropDatabase took quadratic time

**Found by:** A tester of limits (a model).

**Symptom:** The drop of 2,000 collections took 30 s, and that of 8,000 had not returned after 220 s.

**Cause:** Each collection took four entries of the config log, and every entry visits all collections and wakes all their tasks. All
calls to a shard were also sent at once.

**Fix:** The collections share entries (`GroupCommit`), and a shard gets 31 such calls at a time. With one call at a time the entries
were hardly shared, and 2,000 collections took 12 s. Now 8,000 take 29 s on a busy host, where their creation takes 76 s.

**Test:** `CommandScenario.DatabaseDropSharesLogEntries`; `tests/regressions/routing/database_drop_load.py` is the load script.
