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

## What failed

- **Wrong guess: layout does not matter.** My first race used the primary's mix and too few writes, and its ranges overlapped:
  leveled 11.5 to 17.5 µs per operation, BlobDB 13.1 to 19.3, universal 17.0 to 17.2. The difference appears only with
  many write-backs per data set.
- No compression: 16.1 to 19.4 µs in that race, with twice the bytes written and stored.
- A partitioned index cost 9% in one run while the whole index fitted in the block cache (21.5 against 23.4 µs). It stays,
  because without it an evicted index is read whole, on the loop thread.
- No layout frees the space of a dropped collection by itself, because a range tombstone is too small to trigger a
  compaction. `SpaceReclaimer` compacts when removed ranges cover half of the files.
