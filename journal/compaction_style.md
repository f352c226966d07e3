# Leveled against universal compaction

## Problem

Universal compaction was chosen for its CPU cost ([storage_layout.md](storage_layout.md)). On a large shard its peak disk use was 2.1
to 2.4 times the live data, and it could free a range that had moved out only by rewriting everything.

## Method

```sh
DOCUMENTS=1000000 OPERATIONS=1000000 CACHE_MIB=32 ROCKSDB_OPTIONS='target_file_size_base=2097152;max_bytes_for_level_base=33554432' \
  build/release/store_benchmark --benchmark_filter=follower:1
```

Memtables, files and the first level are a 32nd of their real sizes, so the final 1.3 million documents stand for 40 GB of files.
They take about 1,290 MiB when fully compacted, calculated from a store of 200,000. `du` sampled the directory twice a second.
The four ran at the same time, once each, on a host with a load average near 90.

| Layout | µs per write | Bytes written per write | µs per loaded document | Peak MiB | Peak over live data |
|---|---|---|---|---|---|
| Universal, as before | 42.8 | 4,490 | 42 | 3,662 | 2.8 |
| Universal, incremental, 25% size amplification | 45.2 | 4,570 | 51 | 3,671 | 2.8 |
| Leveled, ratio 10 | 54.6 | 6,640 | 68 | 1,895 | 1.5 |
| Leveled, ratio 5 | 56.4 | 6,190 | 65 | 1,660 | 1.3 |

Leveled compaction costs a third more per write: 14 µs, or 3 µs per operation of the main job. It is the only layout that bounds the
disk use, and it compacts a removed range without the rest. `ROCKSDB_OPTIONS` still selects the others.

## At real sizes

With `DOCUMENTS=4000000 OPERATIONS=1500000 CACHE_MIB=1024` and no options, 4,400 MiB of live data peaked at 7,543 MiB. I guessed
that merges within level 0 hid a growing backlog, and made write-backs wait for oversized upper levels. The peak stayed at 7,419 MiB,
so at this size that was **a wrong guess**. The 3 GiB are probably the fixed part: up to 16 uncompressed files, and the inputs and outputs of
two compactions. The limit stays, because nothing else bounds the backlog of a longer load. By calculation, the peak falls to 1.5 times
at about 12 GiB of files.

## Lowering the peak at 16 GB

```sh
DOCUMENTS=8000000 OPERATIONS=3000000 build/release/store_benchmark --benchmark_filter=disk_use
```

This loads a store, updates uniformly drawn documents as fast as it takes them, and compacts it fully, which gives the live size.
That is the worst case, because write-backs wait for compactions throughout. Every peak below is that of the updates, unless noted.
The runs shared an 8-core guest with other benchmarks. Bytes written cover the load and the updates.

| Documents; updates | Layout | Peak over live data | GiB written |
|---|---|---|---|
| 4 million, 3,955 MiB; 2 million | Ratio 5, first level 1 GiB | 1.88 | 29.5 |
| | The same, compactions of at most 512 MiB | 1.83 | 29.5 |
| | Also ratio 8 and a first level of 256 MiB | 1.62, in the load | 36.4 |
| 8 million, 7,909 MiB; 3 million | Ratio 5, first level 1 GiB | 1.69 | 65.7 |
| | Ratio 8, first level 512 MiB, compactions of 1 GiB, backlog in bytes (tmpfs) | 1.49 | 75.1 |
| | Compactions of 512 MiB (disk, tmpfs) | 1.47, 1.51 | 75.7, 75.8 |
| | **Write-backs wait 256 MiB earlier** (tmpfs, three runs) | 1.47, 1.46, 1.47 | 77.3, 75.9, 77.7 |

The peak has three parts: the upper levels' share, a seventh instead of a quarter; the backlog at which write-backs wait, 1.9 GiB; and
the outputs of two running compactions. Only the first grows with the store, so a store below about 8 GiB can exceed 1.5 times, and one
of 33 GB should stay below 1.25 times (calculated). The price is 15 to 18% more bytes written. CPU time was 521 s before, and 564 to
778 s in the six later runs, beside different other work.

The urgency of compactions used to follow RocksDB's estimate of pending bytes. That multiplies each level's excess by the ratio, so by
calculation it would have left every compaction of the new layout unpaced. One number now sets both the pace and the wait: the disk
space of the upper levels beyond their share. I did not measure that change by itself.

## What failed

- Incremental universal compaction did not lower the peak. Probably its merges by size ratio still include the last run.
- Files cut at range bounds are in [reclamation.md](reclamation.md).
