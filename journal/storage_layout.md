# RocksDB layout

## Problem

A production shard holds about 600 times as much data as one write-back produces, so compaction decides what a write
costs. In a real shard with ten times more data than cache, just after loading, leveled compaction was 48% of all server
CPU.

## Method

`store_benchmark` as in [storage_cache.md](storage_cache.md), with `ROCKSDB_OPTIONS` for each layout: a follower with
1,000,000 documents, 750,000 warm-up writes and 1,500,000 measured ones, until compaction is idle. The layouts of a table ran
at the same time, once each, on a loaded host; the bytes written do not depend on the load.

## Options

200 MiB cache; the data is about 100 write-backs:

| Layout | µs per write | Bytes written per write | µs per loaded document | Files, MiB |
|---|---|---|---|---|
| Leveled | 37.5 | 3,720 | 54 | 1,570 |
| Universal (tiered) | 28.9 | 2,530 | 41 | 1,540 |
| BlobDB, collecting the oldest 25% | 37.1 | 2,800 | 44 | 1,580 |
| BlobDB, collecting the oldest 10% | 30.6 | 1,740 | 35 | 1,800 |

32 MiB cache, with level and file sizes scaled down; the data is about 560 write-backs, as in production:

| Layout | µs per write | Bytes written per write | µs per loaded document | µs per scanned document | Files, MiB |
|---|---|---|---|---|---|
| Leveled | 80.1 | 5,560 | 88 | 4.5 | 1,550 |
| **Universal** | **46.3** | 2,640 | 50 | 4.6 | 1,770 |
| BlobDB, 25% | 50.3 | 1,990 | 51 | 6.2 | 2,450 |
| BlobDB, 10% | 54.2 | 2,030 | 42 | 7.1 | 2,340 |

Universal compaction won. BlobDB writes less, but its garbage grew to 55% more space than leveled, a cache miss needs two
reads, and a range is no longer contiguous for migrations. The race merged at 10 sorted runs; the product merges at 8, because
a short scan seeks in every run. In the real shard, compaction fell from 48% to 13% of server CPU, and an operation from 168
to 106 µs. The price is disk space: up to twice the live data, and once more during a full merge.

## Blocks, filters and compression with reads

`store_benchmark` as a primary: 1,000,000 documents, 200 MiB cache, 3,000,000 measured operations, files in the page cache.
Two runs each, beside a run of the chosen layout. Whether a large merge falls into the measurement is random, and doubles the
bytes written (360 or 660 per operation), so compare µs at similar bytes.

| Layout | µs per operation (bytes written) | µs per loaded document | µs per scanned document |
|---|---|---|---|
| **Universal, 16 KiB blocks, whole filters**, six runs | 6.2 to 7.0 (360); 7.2, 8.1 (650) | 21 to 31 | 1.3 to 2.1 |
| 4 KiB blocks | 6.8 (380); 8.3 (670) | 28, 35 | 2.3, 3.7 |
| 64 KiB blocks | 9.7, 12.6 (640) | 24, 28 | 1.0, 1.6 |
| Partitioned filters | 8.5, 9.7 (670) | 26, 30 | 1.7, 1.8 |
| BlobDB | 9.4, 11.5 (590) | 23, 25 | 3.7, 4.2 |
| Leveled | 8.3, 8.8 (880) | 30, 42 | 1.4, 1.6 |
| Uncompressed write-back files | 6.5 (500); 7.9 (760) | 19, 24 | 1.5, 1.6 |

- **Wrong guess: 16 KiB blocks slow point reads.** A read decompresses four times as much, but the index is a quarter of
  the size, the files are smaller, and a block that the value cache makes redundant is freed at once and its memory
  reused (`block_cache.h`). With most misses on disk, a real shard spent 95 µs per operation with 16 KiB and 94 µs with 4 KiB.
- Whole filters are pinned, so a lookup costs one probe per sorted run in place of an index search, a cache lookup and a
  probe. They take 1.25 bytes per key from the block cache.
- Uncompressed write-back files save 3% of the main job's CPU (35.9 to 34.8 µs and 55.9 to 53.9 µs, in two pairs of runs)
  but write 15 to 40% more. Log syncs share that disk, and I did not measure their tail latency. Adopted later,
  together with direct I/O ([write_back.md](write_back.md)).
- Layers of 384 MiB in place of 128 MiB: 52.6 and 52.9 µs against 35.9 and 55.9 µs while the host's load changed. No
  conclusion; not adopted.

## What failed

- **Wrong guess: layout does not matter.** My first race used the primary's mix and too few writes, and its ranges overlapped:
  leveled 11.5 to 17.5 µs per operation, BlobDB 13.1 to 19.3, universal 17.0 to 17.2. The difference appears only with
  many write-backs per data set.
- No compression: 16.1 to 19.4 µs in that race, with twice the bytes written and stored.
- A partitioned index cost 9% in one run while the whole index fitted in the block cache (21.5 against 23.4 µs). It stays,
  because without it an evicted index is read whole, on the loop thread.
- No layout frees the space of a dropped collection by itself, because a range tombstone is too small to trigger a
  compaction. `SpaceReclaimer` compacts when removed ranges cover half of the files.
