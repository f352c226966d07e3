# recover-config forgot the session marks that no shard held

**Found by:** Reading the first fix, `recovery_repeats_dropped_write.md` (a model).

**Symptom:** A retry across a drop inserted its document again after `recover-config`, if commit 69cc460 had run the drop, or if the
collection's shard had been removed.

**Cause:** Only the catalog held those marks.

**Fix:** `copied_marks_version` follows `marks_version` while the shards hold every mark. A removal, a reset, and every change by a
primary of commit 69cc460 separate the two. The primary then copies the stored marks to one shard, under tombstones that carry the
collections' names, where a recovery already looks. A flag was rejected: a primary of commit 69cc460 would not clear it.

**Cost:** One tombstone per dropped name of the last 24 hours, for each such event.

**Limits:** The copy follows the event, and needs a running, upgraded shard. If the config service and a shard are both lost, so
is every copy of that shard's marks.

**Test:** `tests/regressions/known/recover_config_forgets_marks.py`, with `removed` and `upgraded`.
