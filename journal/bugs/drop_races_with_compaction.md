# A drop raced with a compaction, and intact members hung

**Found by** an independent tester (a model), by reading RocksDB's source.

**Symptom:** After the drop of a large collection, two of three members logged `store_damaged` and stayed in `rebuilding`. Writes timed out until they were restarted.

**Cause:** In RocksDB 7.8.3, `DB::DeleteFile` does not mark its file as being compacted, and releases the mutex while it syncs the MANIFEST. A compaction that was
picked then failed with `Corruption`, and `ProcessManifestWrites` returned without removing its writer from the queue. Every later write-back waited for ever, and
so did the repair's install, which waits for the write-back.

**Fix:** `SpaceReclaimer` pauses background work around its deletions, and only if a file is covered. An install that has not ended in five minutes stops the
process, whose restart keeps the copied files.

| Rejected | Why |
|---|---|
| Deleting no files | A compaction needs free space, and a drop must work on a full disk |
| `DeleteFilesInRanges` | It marks its files, but also deletes newer files of upper levels |
| `disable_auto_compactions` | It would not wait for running compactions, but each change writes the MANIFEST and an options file |

**Tests:** `RocksDbFaultTest.AQueuedCompactionDoesNotPickAFileThatIsBeingDeleted` and `RebuildTest.AnInstallThatHangsStopsTheMember`.
