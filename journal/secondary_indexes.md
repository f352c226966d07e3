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

## Index builds

A build goes through the log and the write buffer of all three members, where MongoDB sorts and bulk-loads. It cost 14 µs
per document at 200,000 documents, against 9 to 13 µs on MongoDB. The current figures are in `docs/queries.md`; scans are
in [scan_cache.md](scan_cache.md). The shares below are of the build's profile.

| Change | Result |
|---|---|
| Copy only the indexed fields, and log 1,024 documents per entry in place of 256 | 9.6 to 14 µs per document at 50,000 before; 4.5 to 8 µs at 20,000 after. Weak evidence. Replaced by the next row. |
| Compute the entries during the scan, on its thread; 2,048 documents per entry; entries share one value | The ordered maps (1.6%) and the copy of fields (1.2%) left the profile |
| Skip the value cache for kinds of keys that it does not hold | 6.4% before, gone after |
| 48 key bytes inline in the write buffer's pages in place of 32, which entries of one index mostly share | `memcmp` 3.4% before, 1.2% after |
| Blocks of 16 KiB that a long scan does not leave in the block cache | The block cache's lookups 2.0% before, 0.5% after |
| The four together | 3,000 ms before, 1,660 ms after, under `perf`, one run each. The later figure is the mean of three builds. |
| Prefetch a page's slots before its binary search | 1,300 and 1,630 ms before, 1,080 and 1,270 ms after, alternating. The later binary also faults pages in ahead of the loop. |

What remains is the first use of about 190 bytes per entry on each member (page faults, 28% on this virtual machine), the
scan of compressed blocks with the computing of keys (25%), and insertion into the write buffers (10%). Ten times the
documents cost more than ten times as much, because the smaller collection needs no decompression and its index fits in
the CPU's caches.

| Not built | Why |
|---|---|
| Sort the entries before logging them | By estimate, the sort costs as much as the insertions that it speeds up |
| Each member builds table files from its own data | It triples the scan, and needs a log entry whose application takes minutes |
| Log packed, sorted runs, and ingest them as table files | It would remove most of the memory and the insertions. Table files would have to be ordered against unwritten changes and the applied index. This is the next step. |
