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

The first planner used fixed rules, so that every shard chose alike; [query_planner.md](query_planner.md) replaced them. `IndexScanTest` compares scans with
filtering every document, over eleven index shapes.

## Index builds

A build first went entry by entry through the log and the write buffer of all three members, where MongoDB sorts and bulk-loads. It cost 14 µs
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

That left 1,320 ms for 200,000 documents, 1.9 times MongoDB's speed: page faults for about 190 bytes per entry on each
member (28%), the scan with the computing of keys (25%), and insertion into the write buffers (10%). The figure also omitted
the write-back of the entries. Those below include it, and are single runs on a host where equal binaries differ by 30%.

## Sorted runs

The primary sorts up to 16 MiB of entries on a background thread and logs them packed, 512 KiB to an entry. A member adds the
logged bytes to its write buffer as they are (`storage::RunStack`): about 55 bytes per entry, and no insertion. Entries of
documents that changed meanwhile are left out of the runs and written afterwards from the latest document.

| Change, at 200,000 documents | CPU ms per index |
|---|---|
| Sorted runs | 1,060 and 1,210; 29% is page faults |
| The write-back sizes its list of entries once | 940 and 1,020. The first of three builds takes 1,400 and the others about 500, before their write-back. |
| The scan reads with direct I/O, 512 KiB at a time | 630, and 870 to 950 with the host at full load. The three builds cost the same. |

The first build paid for filling the page cache, because write-backs bypass it. Reading 300 MB of such a file took 198 to
226 ms of CPU through the page cache, 167 to 249 ms with `RWF_DONTCACHE`, and 52 to 65 ms with `O_DIRECT`. A build of a large
shard now also evicts nothing.

Three alternating runs of the final code gave 760 ms (590-946) against MongoDB's 1,600 (1,560-1,880), or 2.1 times its speed,
short of the 3 that I aimed at. What remains: the scan, keys and sort 47%, three members' table files 26%, replication and idle work 21%.

**Unique indexes** used to read the index once for each key. They now use runs too, and one pass over the finished index
compares neighbors. A write's own check must therefore see a run that is logged but not applied; my first version did not
show runs to the overlay's watches, and only a unit test noticed.

**Resuming.** The collection's record holds a position, logged after the entries of all documents below it. A shard receives
no range during a build, so a new primary can continue from there.

| Not built | Why |
|---|---|
| Each member builds table files from its own data | It triples the scan, and needs a log entry whose application takes minutes |
| Ingest each run as a table file | Files would have to be ordered against unwritten changes and the applied index. The write-back does that already. |

| Wrong guess | Fact |
|---|---|
| Sorting costs as much as the insertions that it saves | With 12 key bytes beside each offset, the sort is 2% of a build |
| The import grows faster than its job | Only the larger import reached the write-back. With a write-back at both sizes, ten times the documents cost 7 to 9.4 times as much. |
| The unique build was slow (2,230 ms) | Its table file was the eighth, which started a compaction of every document: 62% of that profile. The benchmark now charges compactions to the import. |
