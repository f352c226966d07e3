# A torn MANIFEST append on all three members stopped the set

**Found by** a tester of the core (a model), who tore writes by sectors in a power loss. All three members logged `store_not_opened` and waited for a peer's
checkpoint. It takes a file system that can persist a file's size before its data.

**Cause.** RocksDB tolerates an incomplete last record, but not one of full size with a wrong checksum.

**Fix.** After such a failure the engine truncates the MANIFEST to its intact records, if the rest may hold an unwritten sector. The same bytes could be
a committed record that was damaged later, and [that must not open an older state](undetected_file_list_damage.md). The engine therefore first opens the
intact records read-only, and lets the table files decide:

| Evidence | Conclusion |
|---|---|
| A listed file is missing | A compaction was committed: damage |
| An unlisted file is still linked as `batch.tmp`, or has no footer | Its ingestion or compaction had not finished |
| An unlisted file is a compaction's output, and exactly one record is lost | Its inputs hold the same keys |
| Any other unlisted file | It may hold a committed batch: damage |

An open that succeeds runs none of this.

| Rejected | Why |
|---|---|
| Truncating whenever the end is zeros | A zeroed committed record would silently lose a batch |
| A second file with the synced size, or a new MANIFEST for each record | More syncs and new failure points in every write-back |

**Remainder.** A member still reports damage, and needs a peer, if unwritten sectors hold stale bytes instead of zeros, if an obsolete ingested file was not yet
renamed for deletion, or if a finished compaction output is unlisted and the torn append is not one record within one block with an intact length.

**Tests.** `RocksDbFaultTest`: `ATornRecordOfAnIngestionIsTruncatedOnlyIfItWasNotCommitted`, `ATornRecordOfACompactionIsTruncatedOnlyIfItsInputsExist` and
`ZerosOverTheRecordsOfIngestionsAndTheirCompactionAreDamage`. `tests/regressions/storage/torn_manifest_append_stops_set.py`.
