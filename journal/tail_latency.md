# The tail at 70% load

## Problem

An open loop at 70% of the peak stalled for 50 to 220 ms, reads as well as writes. The targets are a p99 of 2 ms for reads and
5 ms for writes, and a p99.9 of 10 and 25 ms. All twelve members share one virtio disk and 12 cores with two routers.

## Method

A temporary bpftrace script logged each turn of an event loop above 4 ms, each log write above 5 ms, each wait for a CPU above
1.5 ms with the thread that held it, each large disk request, and each gap in a CPU's timer. `/proc/stat` gave the time that the host
withheld. Runs are of the release build, with 80 s of closed loop and then 100 or 110 s at 70% of its throughput, which includes a
full compaction of every member. "Shared host" marks runs of 2 shards and 1 router on 6 cores, beside other work on the same disk.

Reads do not wait for commits. They stall because the generator's 256 connections all wait for writes: at 17,000 writes per
second, a sync of 15 ms is enough. The backlog then drains at 30% of the capacity, so a stall delays three times its own requests.

## The disk

| Finding | Change |
|---|---|
| **Discards of 100 MiB and more at once when a compaction ended, and syncs of up to 86 ms** (shared host). `strace` showed that RocksDB renamed one input to `.trash` and unlinked the other seven. It deletes at once above a ratio of obsolete to live bytes, and ingested files do not count as live. | The ratio is infinite. Deletion takes steps of 1 MiB at twice the compaction's speed, and is unlimited only above 2 GiB and twice the live files. |
| Compaction reads through the page cache cost 1,300 µs of CPU per MiB | Direct reads cost 380 µs. They are used whenever writes are direct. |
| Nine members wrote back in the same two seconds, because their layers fill together | The first layer has a random size. Members then stay out of phase at no further cost. |
| The segments of a bulk load end a little before their capacity, so they were deleted and new ones zero-filled | A file of more than three quarters of the requested size is recycled. |
| By reading the code: a flush that the log requests ran at full speed, lifted the compaction's limit, and suspended trimming | It is paced, and trimming continues. Only a layer that filled within 4 s lifts the limit. |
| Nine compactions read 270 MiB/s together | They start at 15 MiB/s each, not 30. |

These were timed together, not singly. A test program shows their relative weight: six threads sync 20 KiB every 1.5 ms beside nine
that do one of these (shared host, 3 s each).

| Nine threads | Sync p50 / p99 / longest, ms | Their CPU, µs per MiB |
|---|---|---|
| Nothing, two runs | 0.49 / 2.5 / 7.4 and 0.52 / 2.8 / 7.0 | |
| Cached reads of 512 KiB at 30 MB/s | 0.72 / 3.8 / 8.1 | 1,305 |
| Direct reads of 512 KiB at 30 MB/s | 0.60 / 3.5 / 10 | 381 |
| Direct reads of 128 KiB at 30 MB/s | 0.68 / 3.3 / 10 | 1,073 |
| Direct writes of 128 KiB at 65 MB/s, as simultaneous write-backs | 0.80 / 3.8 / 12 | 982 |
| The same at 15 MB/s, as staggered ones on average | 0.47 / 2.3 / 7.1 | 1,315 |
| That, after `fallocate` | 0.48 / 2.3 / 6.8 | 1,217 |
| Truncation in steps of 4 MiB at 32 MB/s | 0.62 / 4.0 / 28 | |
| Truncation in steps of 1 MiB at 32 MB/s | 0.67 / 4.1 / 9.2 | |

## The CPU

The longest sync was now 12 ms, but the read p99 was still 4.6 to 18 ms. **Event loops and log threads waited for a CPU for 15 s of
a run of 110 s, while more than half of the cores were idle**, 12 s of it behind compaction threads. This guest's kernel wakes a
thread on a running, lightly used CPU in preference to an idle one, and the thread then waits for the other's burst or for the
4 ms tick. A paced thread is exactly such a light user. Each node is its own scheduling group, so priorities do not compare.

Total of the waits above 1.5 ms in 40 s, one run each on the shared host:

| Variant | Behind compaction, ms | Behind prefaulting, ms |
|---|---|---|
| Default scheduling | 914 | 273 |
| `SCHED_BATCH` and a slice of 20 ms | 440 | 226 |
| **`SCHED_BATCH`, a slice of 0.1 ms and a yield after each block; prefaulting in batches** | About 15 | About 20 |

- A huge page's fault takes 6.5 ms if the host has not backed it, and cannot be preempted. Faults now come in batches of a twentieth of
  the heap, so that the CPU counts as busy for most of them. They touch the middle of the page, which halved the longest wait.
- The last row changes three things for compaction and was not separated. Shorter bursts were not built, because
  a read and a sleep cost over 100 µs of CPU on this guest whatever their size.
- With that, 410 ms of the remaining 954 ms on the idle guest were behind the storage thread, which lists and frees a layer's records
  for milliseconds. It now yields there too, but only while the write-back is paced: on a saturated CPU a yield can cost a time slice.
- `SCHED_IDLE` made it worse in a test program, where 1.0% of the wake-ups took over 1 ms in place of 0.07 to 0.19%. The kernel treats
  such a CPU as idle and prefers it.

## Result

On an otherwise idle 32-core guest, one line per run. Runs marked * had a tracer attached.

| Commit | Operations/s | Host withheld, s | Read p99 / p99.9, ms | Write p99 / p99.9, ms |
|---|---|---|---|---|
| 0606b6f, the disk's changes * | 76,200 | 14 | 16 / 90 | 20 / 94 |
| 0606b6f * | 81,200 | 1.4 | 18 / 45 | 20 / 47 |
| 0606b6f | 78,600 | 9.7 | 4.6 / 12 | 7.4 / 14 |
| 75bee99, and the CPU's | 21,200 | 1,043 | 1,510 / 1,590 | 1,510 / 1,610 |
| 75bee99 * | 85,100 | 1.5 | 3.7 / 12 | 5.9 / 13 |
| 75bee99 | 84,800 | 0.8 | **2.1 / 4.1** | **4.3 / 7.6** |

In the last run, the read p99 of each 10 s was 1.8 to 2.6 ms during compaction and 1.5 to 2.0 ms after it. Its median of 0.7 ms is
queueing: at 70% the servers use as many cores as at the peak, because their batches are smaller.

**The host is a cause too.** The three runs of the earlier code on such a guest lost 96 to 411 s to the host and had a p99 of 1 to 2 s,
so they say nothing about it. No change here helps in that case. Read the steal time before trusting a tail.

## What it costs elsewhere

CPU µs per operation by thread, over 180 s of closed loop on the shared host. Two alternating runs each:

| Commit | Compaction | Write-back | Prefaulting | Zero-filling and other bulk work | Log |
|---|---|---|---|---|---|
| 4a9c4da | 2.6, 2.1 | 1.3, 1.1 | 1.2, 1.0 | 0.6, 0.4 | 6.3, 5.1 |
| d585604 | 1.7, 2.1 | 1.3, 1.2 | 1.0, 1.2 | 0.4, 0.4 | 6.0, 5.7 |

**No gain is established**, since the ranges overlap and a slower compaction leaves more work for after the run. In `store_benchmark`,
LZ4 compression is 43% of a compaction and RocksDB's checksums are 6%. Not built: larger layers, which lengthen a restart, and more sorted runs
per compaction, which take more disk.

`benchmarks/large_data.js --shards 1 --routers 1 --documents 170000 --cases large`, three consecutive runs of 20 s on one cluster
per commit, on the shared host:

| Commit | Operations/s | CPU µs per operation | Peak resident MiB | Files of all members, MiB |
|---|---|---|---|---|
| 4a9c4da | 35,500, 25,900, 30,000 | 69, 96, 81 | 668, 688, 672 | 8,420, 8,820, 9,400 |
| 75bee99 | 34,200, 34,100, 34,900 | 67, 75, 69 | 686, 686, 681 | 8,360, 10,660, 9,120 |

## Wrong guesses, and what is left

- The log's segments were the first suspect for the discards. They account for 16 MiB at a time; table files for a gibibyte.
- [write_back.md](write_back.md) reported gradual deletion as working. Its test waited for one `.trash` file, and there was one.
- A turn of 68 ms in a hash table was the tracer's own symbol cache.
- One turn in 100 s took 11 ms to free a shared object on a shard's loop, probably a layer that a snapshot had kept beyond its write-back.
- A slower compaction ends later. On two saturated cores a member's directory reached 2,620 MiB and was still growing when the run
  ended, against a peak of 2,440 MiB before.
