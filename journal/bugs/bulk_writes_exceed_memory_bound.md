# Bulk writes, and a follower that caught up, exceeded a member's memory

**Found by** a tester of storage (a model).

**Symptom:** 64 `bulkWrite` commands of 32 updates on documents of 400 KB took a primary to 883 MiB, against a bound of 322. A follower that caught up on small updates of
documents of 8 MB reached 752 MiB.

**Cause:** Only values above 512 KiB were charged when they were loaded. And the applier tested the memtables once per 256 entries, each of which can hold a whole document.

**Fix:** A load reads the small values first, and charges the others before it reads them; see [the budgets](../memory_budget.md). The applier ends its slice when the memtables are full.

**Cost:** A miss of a document above 128 KiB always takes two disk jobs.

**Tests:** `tests/regressions/storage/bulk_writes_exceed_memory_bound.py` and `catch_up_exceeds_memory_bound.py`.
