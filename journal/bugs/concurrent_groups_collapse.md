# Queries collapsed at a router's memory limit

**Found by** a tester of limits (a model).

**Symptom:** 80 clients finished at most 6% of the `$group` queries that 4 clients did.

**Cause:** All queries started, and each was refused when it next grew past the limit.

**Fix:** Queries [wait before they fetch](../memory_budget.md), and the first four continue. In one run, 80 clients finished 231 queries and 4 clients 210.

**Test:** `tests/regressions/limits/concurrent_groups_collapse.py`.
