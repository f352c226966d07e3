# The archiver reported a gap in a removed shard's deleted files

**Found by:** Reading the code (a model).

**Symptom:** The retention rule deleted a removed shard's files, while the config service's file with the removal was still written. A restarted archiver
logged `archive_gap` and raised its alert. The roll-forward of the later backup was right.

**Cause:** Only a set's own files said how far it was archived, so the archiver began again in a log that had been trimmed.

**Fix:** The config service's frames list the sets whose last changes are archived. Those frames follow the removal, so they are kept as long as it is.
Taking a set without files for complete was rejected, because that would hide the gap of a shard whose archive had stalled.

**Test:** `tests/regressions/streams/removed_shard_false_gap.py`.
