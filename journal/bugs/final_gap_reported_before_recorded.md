# The archiver reports a removed shard as finished before it has recorded that

**Found by** a tester of the recent fixes (a model).

**Symptom:** After a gap that ended a removed shard's history, the shard's metric became infinite. An archiver that was
killed just then needed the removed shard again after its restart.

**Cause:** The metric changes before the archive lists the shard as finished.

**Fix:** The metric becomes infinite only after a durable frame of the config service lists the shard as finished.

**Tests:** `tests/regressions/streams/final_gap_reported_before_recorded.py`.
