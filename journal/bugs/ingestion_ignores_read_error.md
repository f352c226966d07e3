# A failed read in a write-back lost acknowledged writes

**Found by** a tester of the storage layer (a model). One read of `batch.tmp` at offset 0 failed with EIO. Afterwards 20 of 20 inserts were not
found and 20 increments were lost, on every member, and nothing was logged. The same error on the last block aborted the member. A tester of
disk faults got the loss from an inverted bit in the file's write too.

**Cause.** RocksDB 7.8.3's `GetIngestedFileInfo` takes the file's key range from `SeekToFirst` and `SeekToLast`, and checks the status of
neither. After a failure of the first, the range is `["", ""]`, so reads skip the file. The metadata key is inside that range, so the durable
index advanced and the memtable was retired.

**Fix.** The write-back notes where the first block ends and the last begins, copies the first block and everything from the last one on
into memory, and reads both ends through RocksDB with the status checked. The ingestion then gets those bytes in place of the disk, so its reads
cannot fail. A failed verification fails the write-back, which keeps its memtable and is repeated.

The footer and the properties of every table file are now served from their verified copy as well. RocksDB read them a second time, and parses
them before any checksum.

| Rejected | Why |
|---|---|
| `verify_checksums_before_ingest` | The two unchecked reads follow it, and can still fail. It also reads the whole file. |
| Compare the key range after the ingestion | The abort remains, and the wrong file is in the tree by then. |

Other blocks are not read back. Damage in them fails their checksum later, like any other.

**Cost.** A write-back holds its file's filter and index in memory during the ingestion. Its speed was not measured.

**Tests.** `RocksDbFaultTest.AWriteSucceedsOnlyIfItsKeysAreReadable` fails each read and write of a write-back in turn. In `tests/regressions/storage`:
`read_error_in_write_back_loses_writes.py` and `read_error_in_write_back_aborts.py`.
