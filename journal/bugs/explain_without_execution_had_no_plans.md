# `explain` without execution showed no shard and no plan

**Found by:** Comparing the answers of a stale and a current router (a model).

**Symptom:** With the verbosity `queryPlanner`, which is mongosh's default, every query had the stage `EOF` and an empty list of shards.

**Cause:** The scan asked for plans while a stream lacked one, but it opens its streams only in the step after its own planning.

**Fix:** It also continues while a window of keys is yet to be opened.

**Test:** `tests/regressions/queries/explain_without_execution_lacks_plans.py`.
