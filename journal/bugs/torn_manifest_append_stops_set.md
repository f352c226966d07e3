# A torn MANIFEST append on all three members stopped the set

**Found by** a tester of the core (a model), who tore writes by sectors in a power loss. All three members logged `store_not_opened` and waited for a peer's
checkpoint. It takes a file system that can persist a file's size before its data.

**Cause.** RocksDB tolerates an incomplete last record, but not one of full size with a wrong checksum.

**Fix.** The same bytes could be a committed record that was damaged later, and [that must not lose its writes](undetected_file_list_damage.md). The member need not
know which it is. Before RocksDB opens, the engine opens the intact records read-only and reads their applied index. It truncates the rest if they name no missing file,
and the member's log has no entry that it cannot reach from that index. The log is trimmed only after a write-back has returned, so a torn append always passes, whatever
its bytes. A damaged record passes only if replaying the log repeats its writes.

| Rejected | Why |
|---|---|
| Truncating whenever the end is zeros | A zeroed committed record would silently lose a batch |
| A second file with the synced size, or a new MANIFEST for each record | More syncs and new failure points in every write-back |
| Letting the table files decide: whether an unlisted one has a footer, is still linked as `batch.tmp`, or is a compaction's output | This was the first fix. An independent tester (a model) stopped a set with three forms that it took for damage: stale bytes instead of zeros, an obsolete file that was not yet deleted, and two torn records. It also let RocksDB accept an incomplete record unchecked. |

**Tests.** `RocksDbFaultTest`: `ATornRecordOfAnIngestionIsTruncatedOnlyIfTheLogHoldsItsWrites`, `ATornRecordOfACompactionIsTruncatedOnlyIfItsInputsExist`, `AnyBytesAfterTheLastRecordAreTruncated` and
`ZerosOverTheRecordsOfIngestionsAndTheirCompactionAreDamage`. `torn_manifest_append_stops_set.py` and `torn_manifest_forms_stop_set.py` in `tests/regressions/storage`.
