# A write-back cache over RocksDB

## Problem

Every write is applied on three members, and the starting measurements gave RocksDB 30 µs per
read-modify-write: 18 µs of a 41 µs budget per operation. A read that leaves the loop thread costs two
wake-ups more. The cache must also recover to exactly one applied index.

## Design

`Store::apply` changes memory only: a hash cache of values, and an ordered copy-on-write *layer* of
unwritten changes. A full layer is written as one atomic batch together with its applied position, so
repeated writes of a hot shipment reach RocksDB once. A snapshot is three reference counts: the active layer, the
layer being written and a RocksDB snapshot.

## Method

`store_benchmark`: one member, 2,000-byte documents that LZ4 halves, Zipf keys, process CPU including
compaction, divided by operations. A primary does 80% reads; a follower only the writes. Three runs each, on a
32-core guest at a load of 5 to 90 from other work, so absolute values drift by up to 50% between rounds. The
page cache held all files. "Plain" calls RocksDB directly on one thread that may block, which flatters it; its
driver is in `store_benchmark.cc` at commit 274317c.

## Options

Follower, 170,000 documents, 3 GB cache, µs per write, the four variants at the same time:

| Variant | Runs |
|---|---|
| Plain RocksDB | 24.4, 24.9, 27.6 |
| First write-back cache (274317c): layers of 64 MiB into the memtable | 17.2, 15.6, 17.1 |
| **Layers of 128 MiB as table files, inline key prefixes, hints** | **10.1, 14.3, 10.4** |
| The same with uncompressed level 0 files | 11.3, 12.0, 13.9 |

Primary, 1,700,000 documents (3.4 GB), 420 MiB cache, first write-back cache, µs per operation:

| Variant | Runs |
|---|---|
| Plain RocksDB | 20.1, 23.6, 22.8 |
| Write-back; a block cache miss goes to a background thread | 27.6, 34.0, 34.7 |
| **Write-back; a block cache miss first tries `preadv2(RWF_NOWAIT)` on the loop** | **11.5, 17.5, 14.5** |

- **The thread hop cancelled the whole gain** once the data exceeded the cache: the first version was slower than
  plain RocksDB there. Reading the page cache without blocking halved its cost.
- **Wrong guess: the ordered layer is cheap.** It stored pointers to records, so each of about 16 comparisons took
  several cache misses, in a process that shares its CPU caches. It was 8% of all server CPU in the main job. With
  32 key bytes inline in the pages, and a hint in the cache entry that skips the search for an overwrite, the
  search and `memcmp` are 1.6%.
- **The memtable only copied sorted data.** The write-back and flush threads took 14% of server CPU, and 3.3% once
  layers became table files that RocksDB ingests. Each write-back is now durable, which also removed the separate
  flush. The larger layer is part of this gain; I did not measure the two apart.
- A Bloom filter for the memtable gained 10% in one run (21.5 to 19.2 µs) and went away with the memtable.
- Not tried: sorting only at write-back. A scan would have to sort up to 60,000 keys first, on the loop.

## Memory and data beyond the cache

At first `cache_bytes` was split into layers (a quarter), RocksDB's block cache (a fifth) and values. In a real shard
with 1,000,000 documents (2 GB) and `cache_bytes` of 200 MiB, the members' peak resident memory was 204 to 224 MiB in three runs. The
main job there, one shard and one router, one run each:

| Case | Server µs per operation |
|---|---|
| 170,000 documents, all cached | 79 |
| 1,000,000 documents, files in the page cache | 106 |
| The same, with the files dropped from the page cache every 3 s | 149 |

## Misses that reach the disk

With cache and page cache held to a quarter of the data (`benchmarks/large_data.js`, one shard, 1,000,000 documents), one
run served 44% of the cached throughput. The primary's loop was the limit: it used 1.53 times the router's CPU. Four changes
brought that to 1.05, in one run; only the filters were also measured alone ([storage_layout.md](storage_layout.md)).

| Change | Reason |
|---|---|
| S3-FIFO in place of CLOCK | Most keys of a Zipf tail are read once, and each of them evicted a more useful value |
| Values get the memory that the layers are not using | A quarter of `cache_bytes` was reserved for layers that use a sixteenth on average |
| A key that needs the disk is looked up in the engine once on the loop, not twice | `pin_keys` repeated the lookup that had just failed |
| Whole, pinned filters | Finding filter partitions was about a sixth of the loop |

The current figures are in `docs/storage.md`.

- **Lending the layers' memory exposed the allocator's overhead**, which the idle reserve had hidden: 749 MiB resident with a
  cache of 610 MiB. jemalloc's statistics for a cache of 342 MiB showed 356 MiB allocated, 25 MiB in partly used slabs,
  14 MiB of metadata and 31 MiB of freed pages. Values are now charged their exact size class, and an eighth of
  `cache_bytes` is left to the allocator.
- **My first page cache limiter was too slow**: it visited the nodes in turn, and they held 249 to 298 MiB against a limit
  of 203 MiB. I discarded those runs (75,000 to 77,000 operations per second) and made it parallel and stricter.
- **Wrong guess: a high cost right after a bulk load is compaction debt.** At 500,000 documents no compaction runs. Right
  after the load, a closed loop cost 92 µs per operation and an open loop at half its rate 205 µs; 25 s later the open loop
  cost 216 µs. Below saturation, requests are not batched and each pays its own wake-ups and syncs. A write-back adds a fifth
  to a window of 8 s, because all members fill their layers at about the same time.

## Cheaper inserts

A 2 KB insert in batches of 30 cost 116 µs over a router and three members. A CPU cache miss takes 240 to 370 ns on this
virtual machine, and first touching a huge page 3.4 to 3.9 ns per byte, which is 10 µs per cached document. Shares are of all
server CPU in `batched_inserts` (2 shards, 4 cores, `perf record -e cpu-clock`), before and after each change alone.
Write-back has [its own entry](write_back.md).

| Change | Before | After | Runs |
|---|---|---|---|
| Layer pages with a common prefix and 8-byte slots; an 8-ary search for the page | Layer 12.2% of the loops | 8.9% | One each |
| That, and prefetching the pages of a batch | Layer 8.2% | 5.2% | One each |
| A follower caches only rewritten documents, and one in 16 others | 2,490, 2,530, 2,620 µs per batch; page faults 17 to 26% | 1,880, 1,840, 2,580 µs; 6 to 10% | Three, alternating |
| The same in the main job | Page faults 5.9% | 2.8% | One each |
| Allocator slabs of 15 pages for 1 to 4 KiB | Allocator 8.3% | 5.4% | One each |
| XXH3 with AVX2 | 210 ns per 2 KB | 90 ns | Three, alternating |

Not timed alone: hashes in the cache's table, so that a rehash reads no entry (0.9% before), and reusing the cache memory of
removed ranges. With everything, three alternating runs gave 1,860 to 2,080 µs per batch against 3,100 to 3,370.

- **Wrong guess: a cold follower costs little.** I made 16 the default. On separate machines, successors with cold caches made
  failovers under load much longer, so `follower_cache_interval` is 1 again, and the two rows about followers apply only with 16.
  The figure for all changes together includes it too. A full cache has no page faults, so a long-running member gains less from
  it than the benchmark shows.
- **The AVX2 function made all later SSE code three times as slow**, because g++ 12 emitted no `vzeroupper`. The alternating
  microbenchmark showed it: the old variant took 200 ns in the first round and 630 ns in the others.
- **Wrong guess: huge pages make growth cheaper.** Small pages faulted at 0.6 to 0.7 ns per byte here, presumably because the
  guest reuses fragments that its host still backs. Huge pages stay, because a cache miss takes 240 to 280 ns with them and
  310 to 370 ns without.
- Slabs of 30 pages, larger slabs for small sizes, and thread caches up to 128 KiB gained nothing more (4.9 to 5.2%).

A primary copies a document five times between its socket and its log (input buffer, request, value, entry, log buffer) and
twice more for each follower (record, frame). A follower copies it five times (input buffer, reply, entry, log buffer,
value). A write-back adds two copies. All copies together are 8% of the workload and none is above 1.1%, so I removed none.
The kernel's 30% and the page faults of the primary's cache remain.

With an interval of 16, on an idle host and against MongoDB in the same three rounds (commit 9d1e03e, µs per request):

| Workload | Waybill | MongoDB | Ratio | Earlier ratio |
|---|---|---|---|---|
| `batched_inserts` | 1,380 (1,320-1,660) | 14,200 (13,500-15,100) | 10.2 | 5.6 |
| `batched_deletes` | 875 (762-965) | 15,200 (13,500-15,300) | 17.3 | 16.0 |
| `large_documents` | 142 (135-157) | 1,420 (1,150-1,490) | 10.0 | 11.1 |

Twenty times would be 24 µs per insert. By the profile, the kernel takes about 14 µs of the 46, and one new cached copy up to 10
in page faults, so that goal is about the floor of this design on this host. `large_documents` is half kernel time, and its user
time is mostly copies on the read path.

The documented overhead of 10% plus 30 MiB did not hold for small caches. With 256 MiB, peak resident memory was 344 to 360 MiB
before and after these changes, of which the binary is 18. With 342 MiB, `large_data.js` on one shard reached 385 to 409 MiB
before the later ones and 407 to 453 MiB after. I did not find which change added that. The larger slabs and the scan cache, which
the script's verification fills, are candidates. The bound is now a quarter plus 32 MiB.

## A RocksDB bug that the model test found

The first run of `store_test` against RocksDB 7.8.3 returned a scan with keys missing and an OK status. When the merging
iterator skips keys under a range tombstone, it drops the read error of a file and goes on without that file. The error
was the `Incomplete` of a non-blocking read, which is routine here; a checksum mismatch takes the same path.
`block_read_monitor.h` detects it from the block cache's counters. Avoiding range tombstones was no option, because a
drop must be one atomic entry of any size.
