# Value files

## Problem

Compaction rewrote each document again and again. A standalone model of the write path (uniform overwrites of the generator's documents) took 58 µs and
9.8 KB per written document and member, against 26 µs with RocksDB's blob files and 6 µs with an append-only value log. That log had no persistent index and no
recovery, and took 1.9 times the space. The files hold the only copies of users' data, so crash safety was designed first.

## Results

`benchmarks/steady_state.js` with 400,000 documents, 4 scans per shipment, and members limited to 195 MiB. These are single runs of two minutes, which turn over only a quarter of the documents.
CPU time is of all three members, per operation.

| Host and load | Layout | CPU µs | Of that, compactions | Disk bytes per write and member | File bytes per document |
|---|---|---|---|---|---|
| A quiet 32-core guest; 16,000 reads/s and 4,000 writes/s offered; three clusters side by side on one disk | Leveled compaction, which served only 14,600/s | 223 | 132 | 24,000 | 1,850 |
| | Blob files | The run crashed | | | |
| | **Value files**, before the merge in key order | **117** | **7** | **4,040** | **1,210** |
| A busy guest, all nodes on 4 CPUs; 300,000 documents, 146 MiB, half that load, 30 s | Leveled compaction | 248 | 162 | 25,400 | 1,680 |
| | Blob files | 253 | 143 | 19,800 | 1,870 |

Value files missed the latency targets in that run, with a read p99 of 40 ms and a write p99 of 62, and expiry lagged by up to 11 s. Leveled compaction had a p99 of 28 s. The blob files had
RocksDB's default age cutoff and were not tuned. Not measured: the cached cost of this workload, data of 20 times the memory, moves, rebuilds and restarts.

The finished code with each layout, one run each on the busy guest: 400,000 documents, 244 MiB per member, 6,000 reads/s and 1,500 writes/s. `min_file_value_bytes=1MiB` selects the table files.

| Documents in | CPU µs | Of that, compactions | Disk bytes per write | File bytes per document | Full scan, µs per document | Index build, µs per document |
|---|---|---|---|---|---|---|
| Table files | 167 | 71 | 12,300 | 1,100 | 16 | 19 |
| Value files | 114 | 8 | 4,520 | 1,050 | 16 | 23 |
| Value files without the merge, the readahead and blocks of 4 KiB; a busier period | 107 | 11 | 4,110 | 1,020 | 29 | 109 |

So about half of the first table's gain at this small size comes from the smaller first level, which also helps table files. A real shard has more levels in either layout. The value files'
page cache held a part of the data in these runs, so scans from a disk with few IOPS remain unmeasured.

Members limited to 146 and to 195 MiB were killed for their memory in one run each, which did not happen with leveled compaction. The cause was [the allocator's thread caches](memory_bound.md#thread-caches).

## Where it sits

`ValueFileEngine` implements `storage::Engine` over another one, the *key engine*, which holds keys, pointers and small values. It reaches its files only through
`runtime::FileSystem`. So the simulator runs it over `MemoryEngine` under power losses, and `Store`, the log and the digests see only whole values. `values/format.h` and
`values/catalog.h` have the layouts.

There is **one commit point, the key engine's atomic batch**, and no second manifest. That batch carries the applied index, the pointers, and the list of files.

1. A file and its name are synced before the batch that lists it begins.
2. Every pointer of a committed state names a file that this state lists.
3. A file is deleted only after the batch that removed its entry has returned success, and after every snapshot from before that batch is gone.
4. Only a write-back changes pointers.
5. Whether a record is garbage is decided by reading its key's pointer. Estimates only choose the files.

| Power loss during | Leaves | The next start |
|---|---|---|
| Writing or syncing a file | An unlisted file | Deletes it |
| The key engine's batch | That, or the new state | Replays the log from the old index, or nothing |
| The wait for a victim's last snapshot | An unlisted victim | Deletes it |

A failed write of the key engine **may have committed**. Its files therefore stay, with its victims, and the repeat reuses them.

Deleting unlisted files at a start is the one step that can destroy data: a damaged MANIFEST can make an older state open, in which newer files look unlisted. The engine opens
an older state [only if the log continues from it](bugs/torn_manifest_append_stops_set.md), and now also only if each of its value files exists, since a collection may have deleted
some after the lost record. Nothing is deleted while a listed file is missing. [Such a store opens as damaged](damage.md#damage-at-the-start).

## Garbage collection

A `Relocation` reads its victims' indexes, and only then takes a snapshot. It looks each key up, copies the live values to new files in key order, and waits.
From the snapshot on, every write-back marks the keys that it changes. The next write-back adds the unmarked pointers, the new files and the victims' removal to its own batch.

An unreadable live record stops the collection and reports damage. Those victims are then tried singly, a minute apart, so that one damaged file holds up no other.
The conversion of an old store is a relocation whose keys come from a scan of the key engine. Pointers are too small to start the compactions that drop the values beneath them,
so it requests those itself, and stays at most two steps ahead of them.

## What changed from the first design

| First design | Built | Why |
|---|---|---|
| A collection commits with a batch of its own | It is part of the next write-back | An own batch needed its own rule for a failure that may have committed, a refresh of the store's base snapshot, and one more file in level 0. The price is a write-back that comes up to 10 s early. |
| Remember the keys that write-backs change during a collection | Gather the collection's keys first, and mark those | The first is unbounded during a bulk load. Hashes would be smaller, but a collision would skip a live record and then delete its file. |
| Each record holds its key | An index at the file's end | A collection reads only the index and the live records, and a file that has expired whole costs no read of its values. |
| A fixed marker tells a pointer from a value | A random tag per store | An old store holds chunks of users' binary data, which can imitate any fixed marker. |
| A file id in a header, and a stored allocator of numbers | The id is in the file's name, and seeds every checksum | A scrub then needs no catalog, and a reused number cannot match an old file. |
| A dictionary per cold file, stored twice | Shared dictionaries in the key engine, for hot files too | 16,000 files of 32 KiB are 500 MB per terabyte. And the dictionary matters most of all, see below. |
| It replaces `ChunkedValues` | That stays above it | A store must stay readable by 0.2.0 until the upgrade is finalized, and chunks bound a record at 512 KiB. |
| A scrub checks every pointer | Not built | Only a bug could break invariant 2, and the scan would be of the whole key engine. A `CHECK` before each commit verifies it for the victims' sampled keys, and a read reports a bad pointer as damage. |
| A bounded chain of deltas for long documents | [One delta beside the pointer](deltas.md) | A chain takes a read for each link. |

## Finding the garbage

| Option | Verdict |
|---|---|
| Exact counters | Each write would first look up the old pointer, which costs about as much as all the rest, and a removed range would need a scan. |
| A periodic scan of all pointers | To notice 5% of change, it reads 20 pointers per write. |
| Looking up a sample of each file again and again | It needs a schedule, and is late after a drop. |
| **64 sampled keys per file, kept in memory** | A write-back merges its sorted keys and ranges with them, without any look-up. They take about 100 MB per terabyte. After a start they are looked up once, 16 files a second. |

The emptiest files are collected while garbage exceeds 25%. Survivors of hot and of cold files are not mixed, since shipments of one age expire together.

**The price:** a range that moves out leaves its garbage spread over every file. Freeing 5% rewrites the other 95%, so at first its space returned only at 25%. But a store with few updates never gets there.
The estimator now counts the garbage of ranges apart, and frees it at 5%, as compactions do, once no range has been removed for two minutes. Without that delay a drain would rewrite the rest of the store twenty times. It forgets that cause at a restart. Freeing any garbage that has stopped growing would need no cause, but would
rewrite a slowly changing cold file at every 5%.

## Compression

The generator's documents of 2,048 bytes, each compressed alone, on a busy 32-core guest whose times are about twice a quiet one's. Table files take 960 to 1,110 bytes.

| Codec | Dictionary | Bytes | µs to compress | µs to decompress |
|---|---|---|---|---|
| LZ4 | None | 1,425 | 7.8 | 0.9 |
| LZ4 | 8 KiB | 881 | 12 | 2.5 |
| **LZ4** | **32 KiB** | **816** | **10** | **2.7** |
| LZ4 | 64 KiB | 792 | 9.5 | 2.8 |
| Zstandard -1 | 32 KiB | 712 | 18 | 6.6 |
| Zstandard 1 | None | 1,038 | 22 | 8.8 |
| Zstandard 1 | 32 KiB | 673 | 25 | 10 |

A dictionary of concatenated samples makes a record smaller than its share of a 16 KiB block. Zstandard for cold files would save a sixth more, and make their scans several times as
expensive. The generator's vocabulary is small, so real documents may gain less. A dictionary that saves under 5% is not used.

## Wrong guesses

- **That compactions would stop mattering.** With the first level still sized for batches of documents, every eight write-backs rewrote all the pointers. Compactions took 44 of 122 µs per
  operation, on the busy guest. The first level is now half a memtable. By calculation that costs a store of small documents a tenth more compaction; it was not measured.
- **That a full disk ends in a refusal soon.** Garbage collection frees what updates replace, so write-backs went on within the ballast while no compaction was allowed, and level 0 grew until
  its alert fired. Compactions now run there while the table files are small beside the ballast.
- **That keys are short.** With shard keys of 12 KB, the limit of an index ended each file after 43 records, so the samples held every key, and a member took 690 MiB instead of 320. A key above
  512 bytes now keeps its value in the key engine, and a sample has about 6 KiB.
- **That RocksDB deletes a compaction's inputs.** If a look-up is their last user, they stay until the next compaction. One of 160 runs of a reclamation test hung that way, because a collection looks keys up
  just then. The engine now searches for obsolete files after each compaction.
- Range statistics read every document only to add up their sizes. A pointer therefore holds its value's size, and `ReadMode::sizes` reads no value file.

## Scans

A file is in key order, but its keys come from all ranges, so a range of 32,000 documents has two in each of a terabyte's 16,000 files. Three things limit the disk requests of a scan:

- It collects up to 256 pointers, and reads neighbors in a file with one request, and 32 requests at once.
- Each file notices when scans read it in order, and then has the kernel load up to 512 KiB ahead, half a window before it is needed. The first version extended the read itself by 64 KiB, so each scan waited for its readahead. An index build or a backup reads every file that way.
- The oldest 16 files are merged in key order once the newer unmerged ones hold a sixteenth of the live bytes. That costs one more copy in a document's life, and keeps documents of one age
  together, so their files still expire whole. Sorting all cold data would be leveled compaction again. Files whose sampled keys do not alternate, as after a move, are left alone.

With that readahead and [the faster decompression](compress_once.md#the-codec), two alternating runs on a busy guest gave these µs per document. There were 300,000 documents and 234 MiB per member, so the
page cache held a part of the files. The runs differ by more than the target of a fifth.

| | Scan | Its CPU time | Index build | Its CPU time | Backup | Its CPU time |
|---|---|---|---|---|---|---|
| Value files | 3.2, 3.2 | 3.1, 2.5 | 13.4, 16.7 | 10.2, 11.0 | 15.8, 23.7 | 9.0, 8.4 |
| Release 0.2.0 | 3.0, 5.0 | 3.8, 4.5 | 16.3, 9.5 | 10.7, 7.1 | 28.7, 22.5 | 32, 31 |

Before both changes, one run with 400,000 documents had a scan of 14.6 µs against 8.6. The readahead alone showed no gain beyond the noise.

## Tests

`ValueFileEngineTest` cuts the power at each file system call of conversions, write-backs, collections, a checkpoint and a start. Deliberate bugs that it or `ValueFilesOnRocksDbTest` catches: no sync of a file,
unmarked keys, unmarked ranges, a skipped unreadable record, deleting a victim under a snapshot, and opening an earlier state without its files. A missing sync of the
directory was not caught at first, because the key engine synced the same directory. In the test it now has its own, and removing the sync of a write or of a checkpoint fails. So does deleting the new
files, or a collection's, of a commit in doubt.

## Other options

| Option | Verdict |
|---|---|
| RocksDB's blob files | Commit 3396d03. See the results. Its garbage collection is tied to compactions and goes by age, so it rewrites cold documents as often as hot ones. It has no dictionary, and the simulator never runs it. |
| Using the operation log as the value log | It saves one write of each document. But the log holds patches, is in time order, and its retention would depend on garbage collection. |
| Appending to an open value file across write-backs | Fewer small files. But a torn append touches the block of committed records, and a hard link would share a growing file. Collection merges small files instead. |
| A separate manifest of value files | A second commit point |
