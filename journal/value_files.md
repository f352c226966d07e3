# Value files: crash safety (a design; nothing is built)

## Problem

Compaction rewrites each document again and again. A standalone model of the write path (uniform overwrites of the
generator's documents) took 58 µs and 9.8 KB per written document and member, against 26 µs with RocksDB's blob files and 6 µs with an append-only
value log. That log had no persistent index and no recovery. This page decides those first, because the files would hold the only copies of users' data.
Every number below that is not from that model is a proposal.

## Where it sits

`ValueFileEngine` implements `storage::Engine` over another `Engine`, which holds keys, pointers and small values. It reaches its files only through
`runtime::FileSystem`. So the simulator runs it over `MemoryEngine` under power losses, and `Store`, the log and the digests see only whole values.
It replaces `ChunkedValues`: a large value is a record like any other, and no compaction holds it.

There is **one commit point, the inner engine's atomic batch**, and no second manifest. That batch carries the applied index, the pointers, and the
list of files. Two commit points would need a protocol between them, with a failure at each of its steps.

| Item | Layout |
|---|---|
| File `engine-N/<number>.values` | A header (magic, format, random 64-bit file id, dictionary), records, and a footer (id, record count, byte count). Written once, then immutable. |
| Record | Checksum, key size, value size, codec, key, value. The checksum is seeded with the file id and the offset, so a misdirected write or a stale block fails it. |
| Pointer, the inner value | A marker, the value's size, and up to four of (file number, offset, size): the base and its deltas |
| File entry, under `0xFF 0xFF "v" number` | File id, size, key bounds, hot or cold |
| Allocator entry | The next file number |

A record holds its key, so garbage collection and a scrub can start from the file, and a read checks that the pointer led to the right key.

## Invariants

1. **A file, and its name in the directory, are synced before the batch that lists it begins.**
2. **Every pointer of a committed state names a file that this state lists.** A batch adds a file's entry with its first pointers, and removes it with or after its last.
3. **A file is unlinked only after the batch that removes its entry has returned success,** and after every snapshot from before that batch is gone.
4. **Only `Engine::write` and garbage collection change pointers, both on the ordered `storage` pool.** No batch is prepared from a state older than the last commit.
5. **A file number is used once.** The allocator continues above both its entry and the highest name in the directory.
6. **Whether a file is garbage is decided by reading pointers, never by a counter.** Counters only choose which file to examine.

## A write-back, and a power loss at each step

| Step | State after a power loss there | The next start |
|---|---|---|
| Create and write the file | An unlisted, partial file | Deletes it |
| Sync it and the directory | An unlisted file | Deletes it |
| Read back its footer and first record | The same | The same |
| Commit pointers, file entry and applied index | The old state with an unlisted file, or the new state | Replays the log from the old index, or nothing |
| Return; the log may now be trimmed | The new state | |

A start reads the file entries and lists the directory, and opens no value file, so its time depends on the number of files (8,000 of 128 MiB per terabyte)
and not on their bytes. A listed file that is missing or has another size is damage.

A failed inner write **may have committed**. Its value file therefore stays, the repeat reuses it, and only a later start may delete it. After a failed sync of
a value file, the repeat writes a new file from the memtable, because the page cache may claim bytes that the disk lacks.

Deleting unlisted files at a start is the one step that can destroy data: a damaged MANIFEST can make an older state open, in which newer files look unlisted.
It is safe only because the engine opens an older state [only if the log continues from it](bugs/torn_manifest_append_stops_set.md). That check must also
require every value file of the older state to exist, since garbage collection may have deleted some after the lost record.

## Garbage collection

1. On a maintenance thread, read a victim's records, look each key up in a snapshot, and write the live ones to a new file. Sync it as above.
2. On the `storage` pool, between two write-backs, look the keys up again. Replace the pointers that are unchanged, add the new file's entry, and
   remove the victim's, in one batch that repeats the current applied index.
3. Unlink the victim when the snapshots from before that batch are gone.

A record that was dead in step 1 cannot come alive: a new pointer names only new records and those of the pointer that it replaces. A pointer that gained a delta
between the steps still names the victim, so step 2 substitutes the moved element in the *current* pointer instead of comparing whole pointers. Step 2 can be long for
a victim with 60,000 records; it needs only the keys that write-backs changed since the snapshot, which the engine keeps in memory while a collection runs.

**An unreadable record stops the collection of its file and reports damage.** Its key is unknown, so nothing proves it dead. A failed look-up does the same.
A power loss before the commit leaves an unlisted new file, and one after it an unlisted victim.

A drop or a move out removes a key range. A cold file whose key bounds lie in that range, and which the range's batch finds listed, loses its entry in that same batch.
That needs no free space. Other files are left to the collection.

## Deltas

A write-back may store a patch against the value that the inner engine holds, instead of the whole value. The pointer then lists both records, so it commits atomically with
the applied index, and a read fetches all parts at once. The fifth version is whole, as is one whose deltas would exceed half of the base. Each patch has the checksum of its
result. The base must be the *written-back* version, not the log's predecessor: a memtable merges several updates, and members write back at different times. So the
memtable has to keep that version, or the write-back stores the whole value. It must never read a base from disk.

## The other promises

| Promise | Rule |
|---|---|
| Checkpoints | Hard links to the listed value files, made on the `storage` pool with the inner checkpoint. Collection runs there too, so no batch comes between them. |
| Rebuild | Files travel as table files do. `verify_file` checks every record, and the install checks the file entries against the directory. |
| Scrub | Reads every value file. A second pass checks that each pointer names a listed file, which is invariant 2. |
| Damage | A bad record fails only its key, with `corruption`, so `SnapshotMerge` works unchanged. A damaged dictionary loses the whole file, so it is stored twice. |
| Full disk | Value files take the ballast at `Priority::table_file`. A collection needs room for its live bytes, so on a full disk it takes the emptiest files first, one at a time. |
| Digests, backups, moves | Read through the snapshot, and never see a pointer |
| Snapshots | Each holds a shared list of open files. An unlinked file stays readable through its descriptor. |
| Upgrade | The first pointer raises the store's format version, which cb28899 refuses. So pointers are written only from the cluster version that introduces them, and a checkpoint with them reaches only such members. Conversion is a collection whose victim is a key range of inline values. |

## Options

| Option | Verdict |
|---|---|
| RocksDB's blob files | Far less code, and crash safety is RocksDB's. But 26 µs, misses of 80 µs against 49, and the simulator never runs them. To be built as the comparison. |
| Using the operation log as the value log | It saves one write of each document. But the log holds patches, is in time order, and its retention would depend on garbage collection. |
| Appending to an open value file across write-backs | Fewer small files. But a torn append touches the block of committed records, and a hard link would share a growing file. Collection merges small files instead. |
| Exact live counters, and deletion at zero | Each overwrite would first read the old pointer, range removals would need a scan, and one wrong count would delete live data. |
| A separate manifest of value files | A second commit point |

## What must be tested before any user can reach it

- The model checker over `ValueFileEngine` and `MemoryEngine`, with a power loss at each file system call of a write-back, a collection, a checkpoint and a start.
- A mutation for each invariant: no directory sync, an unlink before the commit, a pointer replaced without the second look-up, a skipped unreadable record.
- A delta written between the two steps of a collection; a range removed between them; a snapshot held across both.
- A failed inner write that did commit, followed by a crash, and by a repeat.
- A damaged last MANIFEST record after a collection has deleted its victim.

Open: how hot and cold are told apart, whether a dictionary keeps the space within 1.5 times today's (the model took 1.9 times without one), and scan speed over hot files.
