# Concurrent scans exhausted a member

**Found by** a tester of limits (a model).

**Symptom:** 600 sorts without an index took a primary with a cache of 64 MiB to 3.9 GiB, and their retries its successor.

**Cause:** Only scans with a slow projection had a budget. All others built their batches of 4 MiB at once.

**Fix:** Every batch of a scan or of a write's search is charged to a [memory budget](../memory_budget.md), which also lists the costs.

**Tests:** `tests/regressions/limits/concurrent_scans_exhaust_member.py`, and `concurrent_requests_stay_within_memory.py` for every kind of request.
