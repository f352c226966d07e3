# TTL deletes carried the new name before the rename event

**Found by:** A tester of change streams (a model).

**Symptom:** With one shard paused during a rename, delete events of the new name preceded the `rename` event, so a replay kept
expired documents.

**Cause:** Each shard takes the new name before the config service commits the rename. Routers cannot write in between, but expiry
could.

**Fix:** The renamed metadata has its expiry suspended, and the change that commits the rename starts the round that resumes it;
see [failed_index_build_expires_documents.md](failed_index_build_expires_documents.md).

**Test:** `tests/regressions/streams/ttl_delete_precedes_rename_event.py`, `IndexPlansTest`.
