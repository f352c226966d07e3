# A cursor's query was outside `max_cursor_bytes`

**Found by** a tester of access control and extreme input (a model).

**Symptom:** 158 streams with a `$match` of 5 MB took a router past 1 GiB at a limit of 64 MiB.

**Cause:** Each source counted its documents, and at most its filter.

**Fix:** Every cursor is charged the size of the command that opened it, and a compiled pipeline an estimate of its own
size. A filter therefore counts twice.

**Tests:** `tests/regressions/limits/cursor_plan_memory_is_unbounded.py`.
