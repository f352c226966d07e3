# Readers of one cached large document starved other large requests

**Found by** a tester of limits (a model).

**Symptom:** While 8 clients read one cached document of 4 MiB, every load of a document above 512 KiB timed out.

**Cause:** Their replies counted toward the budget of loads, but they never waited for it.

**Fix:** Reads of cached documents wait in order for [their own budget](../memory_budget.md).

**Test:** `tests/regressions/limits/cached_large_reads_starve_loads.py`.
