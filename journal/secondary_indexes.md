# Planning index scans without a multikey flag

## Problem

With arrays, `{a: {$gt: 5, $lt: 9}}` can be satisfied by two different elements, so a planner may intersect bounds only
if no document has an array on the indexed path. MongoDB keeps a flag in the catalog. Here a flag would have to be
logged, migrated with ranges and agreed between shards, because a scan resumes on another shard after a migration.

## Options

| Option | Assessment |
|---|---|
| Always assume arrays | Every range becomes half-open, and keyset pagination scans from the start. Rejected. |
| A replicated flag for each index | One more piece of state in every migration, and it never clears. Not built. |
| A second copy of the entries of documents with arrays | Doubles their write cost, and breaks the order of sorted scans. Not built. |
| **One marker entry for each document with an array** | Chosen. |

A marker is an ordinary index entry, so it is written, deleted, migrated and rebuilt with its document. A plan holds
tight and loose bounds with the same index and direction. Each batch seeks once for a marker in its own snapshot and
picks between them. The cost is that seek, and that one array loosens every field of a compound index.

The planner uses no statistics for the same reason: every shard must choose alike. `IndexScanTest` compares scans with
filtering every document, over eleven index shapes.

## Speed: the target of twice MongoDB's is missed on larger collections

The figures are in `docs/queries.md`. All were taken on an oversubscribed host. At 20,000 documents every job is at least
2.5 times cheaper than on MongoDB. At 200,000, scans (0.6x and 0.9x), groups (1.6x) and index builds (0.6x) miss the
target, and take 26 to 36 times as long for ten times the data.

A scan costs about 0.45 µs per document in the write buffers and 1.5 µs in RocksDB's tables. Matching a document that is
in the CPU's cache takes 64 ns. Finding and opening RocksDB blocks was over 20% of a scan's profile and the first access
to each document 8 to 13%; both look like memory latency.

| Change | Result |
|---|---|
| Prefetch records, keys and values 9, 6 and 3 entries ahead in the write buffer | Scan of 50,000: 30.1 ms before, 29.7 ms after, one run each. Dropped. |
| RocksDB blocks of 16 KiB in place of 4 KiB | Scan of 200,000: 261 and 358 ms before, 198 and 239 ms after; group: 345 and 392 ms before, 246 and 245 ms after; index build unchanged. Not adopted: every point read that misses the cache would decompress four times as much, and that cost was not measured. |
| Index builds copy only the indexed fields, and log 1,024 documents per entry in place of 256 | 9.6 to 14 µs per document at 50,000 before; 4.5 to 8 µs at 20,000 after. The sizes differ and the two changes were not timed apart, so this is weak evidence. Kept. |

An index build still inserts each entry through the log and the write buffer of all three members, where MongoDB sorts
and bulk-loads. Building sorted table files on each member is the next step.
