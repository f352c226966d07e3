# What write-back and compaction cost, and how they stalled the log

## Problem

While members wrote back, their storage threads took 19% of the main job's server CPU. The main job also had stalls of
13 to 400 ms, and one run on data larger than memory served 31% of the cached throughput. All twelve members of a benchmark
share one disk with their logs.

Shares below are from `perf record -e cpu-clock` of 2 shards and 1 router on 4 cores, one run each. The host's load changed
the absolute cost of an operation by up to a factor of two between runs, so shares are the only comparable figures.

## CPU of a write-back

| Write-back files | Storage threads, % of server CPU | Largest parts |
|---|---|---|
| LZ4, through the page cache | 18.8 | LZ4 7.6, allocating page cache 5.4 |
| LZ4, direct I/O | 12.9 | LZ4 7.0 |
| **Uncompressed, direct I/O** | 6.7 | Copies 1.3, sleeping and waking 0.8 |
| That, with prefetching and bursts of 512 KiB | 3.0 to 4.5 | Reading the documents from DRAM |

- An earlier race rejected uncompressed files, which gained only 3% ([storage_layout.md](storage_layout.md)). They doubled the
  page cache allocation, which costs as much as LZ4 on a virtual machine. The two changes pay only together.
- The price is a fifth more bytes on the disk per write (calculated, log included), and up to eight uncompressed files until a
  compaction.
- Direct I/O leaves a file cold. So files go through the page cache if the engine served reads of a quarter of a batch's
  size since the previous batch, or on a member whose value cache has been full. At first I had only the first rule. A bulk
  load then left a primary cold although the page cache had room, and its read threads took 3.5% of the CPU in place of 0.1%.
- Cold files made a filter's false positive a disk read, and the read threads took 1.4 to 2.6% in batched inserts.
  Write-back files now have 16 filter bits per key in place of 10.

## Over many compactions

The shares above cover 10 s without a compaction. **Most of LZ4's part is deferred, not saved.** `store_benchmark` as a follower
with 64 MiB of cache and every file through the page cache, one run each at the same time, in µs and bytes written per write:

| Documents | LZ4 write-back | Uncompressed | Uncompressed, `size_ratio` 0 |
|---|---|---|---|
| 100,000 | 19.1; 1,930 | 18.0; 2,790 | 18.0; 2,650 |
| 250,000 | 21.3; 2,640 | 19.8; 3,120 | 19.1; 3,060 |
| 400,000 | 25.3; 2,400 | 24.4; 3,150 | 23.3; 3,040 |
| 700,000 | 21.0; 2,290 | 23.5; 3,460 | 23.9; 3,470 |

I expected to save one compression in three. The result is between 7% less and 12% more CPU, probably because universal
compaction compares file sizes, so uncompressed files pull older runs into a merge sooner. In a real shard with 400,000 documents
and 256 MiB of cache, a window of 35 s cost 4 to 21% more than before in six pairs of runs, and compaction took 15% of it. Uncompressed
files stay because a write-back cannot wait and a compaction can: it is paced by its backlog, and stores of fewer than eight
write-backs never need one. Direct I/O's gain is not deferred.

## What blocks a log sync

A test program wrote 16 KiB with `O_DIRECT | O_DSYNC` every millisecond while another thread did one of these to a file of
1 GiB. The disk is virtio with one queue, and the file system is ext4 without a journal, mounted with `discard`. Two runs:

| Other thread | Log write p99, ms | Longest, ms |
|---|---|---|
| Nothing | 1.2, 2.6 | 3.3, 4.3 |
| Buffered writes and `sync_file_range` without waiting, which is RocksDB's `bytes_per_sync` | 168, 75 | 168, 75 |
| **Direct writes of 512 KiB** | 1.9, 3.6 | 3.3, 12 |
| Sequential reads with the kernel's readahead of 8 MiB | 11, 12 | 19, 15 |
| `unlink` | 45, 61 | 45, 61 |
| **Truncation in steps of 8 MiB** | 6.4, 5.1 | 9.9, 9.1 |

A compaction did all three harmful things, on every member of a shard at the same time, because members apply the same
entries. Now:

| Job | Rule |
|---|---|
| Writing | At most 512 KiB is queued: direct I/O, or `strict_bytes_per_sync` |
| Reading for a compaction | Reads of 512 KiB without kernel readahead, which leave nothing in the page cache on Linux 6.14 or later |
| Deleting | Truncation in steps of 4 MiB, at 512 MiB/s |
| Compaction's speed | A pause of 16 ms per read while write-backs are paced, which falls to none at 14 sorted runs |

[tail_latency.md](tail_latency.md) has the later rules, and a bug that made this deletion apply to only one file in eight.

## Ten times the data

`benchmarks/large_data.js` at full size on an idle guest, three consecutive runs, as a share of the cached throughput:

| Compaction | Runs | Worst write p99, ms |
|---|---|---|
| Unlimited | 69%, 68%, 31% (order not recorded) | 129 |
| Bounded queue, a fixed pause of 4 ms (9d1e03e) | 36%, 75%, 75% | 35 |
| **Paced by its backlog (8e213e7)** | 79%, 72%, 70% | 15 |

The slow runs probably met a large merge on all nine members at once. That is not proven. The script did not record compaction then,
the second row's guest also waited 149 s for its host's CPUs (the third row's 5 s), and the third row has warm followers and a
stricter test for settled compaction. It now reports compaction's CPU time: 2.7, 6.2 and 15.5 s in the last three runs.

## Stalls of the main job

The main job at 70% load stalled for 150 to 220 ms in two of three runs, 55 to 70 s after the load. One run of 110 s at 75,000
operations per second, which recorded files and discards, did not reproduce it: its longest request took 17 ms. No compaction ran
in it. From 53 s on, the logs reached their window and deleted segments, with up to 100 discards per second. A slow discard is
my guess; a larger `log_window_bytes` or a mount without `discard` would test it.

## What failed, and what is left

- **Wrong guess: the file system's journal.** This one has none. But without a journal, ext4 writes the inode with each sync
  whose write changed the modification time. The log thread sleeps four times per sync, which fits waiting for work, the data,
  the inode and the flush. An unprivileged process cannot turn that off.
- LZ4's acceleration parameter. On the benchmark's blocks, 8 took 3.3 µs per 2 KB in place of 3.8 to 4.2 and raised the
  compressed size from 46% to 58%.
- Not built: submitting the log's writes from the event loop with `io_uring`. It saves one of the four wake-ups and moves two
  to a kernel thread, where the benchmark would no longer count them.
- Gradual deletion introduced a crash: its thread outlived a stopped engine, and changed the old directory while a rebuild
  removed it. A stopped engine's file system now refuses to rename, reopen or delete.
- Removing a checkpoint unlinks whole files, which is slow if a compaction has dropped their other link. [rebuild.md](rebuild.md#at-16-gb) paces that.

## A lost wake-up

Only `apply` woke the write-back. Collapsing tombstones also adds to the memtable, so it could cross the limit with no write-back
due, while writers waited for room and so never called `apply`. A storage test hung now and then on a loaded host. Every change of the
active memtable now goes through one function that wakes it.
