# A search that continued across moves restored a deleted document

**Found by:** A developer who read the fix of [that search's timeout](timeout_despite_progress.md) (a model). No release has this bug.

**Symptom:** A range moved away, one of its documents was deleted, and the range moved back, all while one batch of an `updateOne` waited for a
scan thread. The update then stored the deleted document again.

**Cause:** A batch stays current by watching the shard's writes, but not the removal of a whole range. The shard owned the keys at both steps.

**Fix:** Once the shard's version has risen, the search reads its match again in the step that writes it. Documents that came back are ordinary
writes, which the batch sees. A slow update's prepared result now also survives a move, unless it checked unique keys in the background; it
would otherwise be repeated without end.

**Test:** `tests/regressions/clients/search_restores_deleted_document.py`.
