# `store/compact` copied deleted documents, and freed nothing

**Found by** a tester of storage (a model).

**Symptom:** After a `deleteMany` on a quiet shard, the rewritten files had the old size and held every deleted document.

**Cause:** The engine noticed the request, and the deletes were still in the memtable. Without further writes, nothing ever wrote them back, so no threshold applied to them either.

**Fix:** The `Store` notices the request, and passes it on after a write-back. A delete schedules a write-back within `range_removal_delay_ms`, like a removed range.

**Cost:** A shard with deletes writes back at least once a minute.

**Test:** `tests/regressions/storage/compact_keeps_deleted_documents.py`.
