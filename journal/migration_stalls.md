# What delays other ranges during a migration

## Problem

A move raised other ranges' p99 by a factor of 2 to 2.6, against a target of 20%. Throttling it to 32 MiB/s did not help:
the read p99 still rose from 1.4 to 7.2 ms. I had assumed that requests wait behind the chunks, but a throttled chunk is
32 KiB.

A temporary trace logged every turn of the event loop above 1.5 ms with its CPU time, page faults and preemptions, and
every background job above 2 ms.

## Causes and changes

| Finding in the trace | Change |
|---|---|
| Turns of 8 to 10 ms of CPU time with one page fault, every 60 ms. That is one huge page per 2 MiB of heap growth, on a virtual machine. | A thread touches the next 16 MiB of the heap. A large heap is purged after 10 minutes, not 10 s, so that the memory of one write-back serves the next. |
| A turn of 8 ms on the donor's members after each move: the range's 32,000 records in the write-back layer were freed. | Whole pages stay with the layer, which a background thread frees. |
| Event loops preempted for 4 to 8 ms while six members wrote back at once, each at full speed for 0.4 s. Members apply the same entries, so their layers fill together. | A layer that took 2 s or more to fill is written in bursts of 128 KiB, until a flush is requested or the next layer is half full. |

jemalloc reports no use of memory that it has already mapped. The extent hook therefore declares a large mapping
uncommitted, and the commit hook then shows how far it is used. The thread cannot be started inside a hook, which holds the
allocator's lock, so the event loop starts it. Small nodes never get it.

## Measurements

`benchmarks/migration.js` at 32 MiB/s, 12 cores of a quiet host, one run each. Each pair is without and with moves.

| Variant | Read p99, ms | Write p99, ms | Longest request to the range, ms |
|---|---|---|---|
| Before | 1.42, 7.17 | 4.42, 10.4 | 12.9, 13.5 |
| **Prefaulting, and pages freed in the background** | 0.90, 1.04 | 3.01, 3.71 | 3.5, 6.2 |
| That, and `SCHED_IDLE` for write-back and compaction | 0.91, 1.68 | 3.04, 4.99 | 6.5, 9.5 |
| That, and RocksDB's rate limiter at 80 MiB/s, staggered layer sizes and zero-filling in steps of 128 KiB | 0.92, 1.04 | 6.85, 4.35 | 15.7, 6.3 |

The first two changes were not timed separately. Together they cut the time in long turns from 1,425 to 42 ms.

Pacing, on 5 cores with data on tmpfs, in three alternating runs on a busy host that took about a tenth of the CPU time:

| With moves | Read p99, ms | Write p99, ms |
|---|---|---|
| Full speed | 55, 23, 23 | 58, 31, 27 |
| **Paced** | 12, 14, 19 | 15, 17, 22 |

On 12 cores pacing shows no gain: the three final runs had a read p99 of 1.12 to 1.57 ms, against 1.04 in the one run
without it. It stays for hosts with few cores.

## What failed

- Lower priority for background threads. `SCHED_IDLE` is in the first table. On 5 cores, a 0.3 ms slice for the event loops,
  a 20 ms slice for background threads, and nice 10 each left the read p99 at 6.1 to 7.4 ms, against 7.4 (one run each). Each
  node is its own scheduling group, so a thread's priority probably counts only against its own process.
- Data on tmpfs did not remove the rise of the read p99 (0.90 to 1.90 ms, one run), so the disk is not its cause.

## The default speed

| `migration_bytes_per_second` | Rise of the read p99, % | Rise of the write p99, % | Runs |
|---|---|---|---|
| **16 MiB** | 14, 4, 22 | 22, 7, 21 | Three, alternating with the 32 MiB and unthrottled rows |
| 32 MiB | 82, 8, 42 | 80, 21, 56 | Three |
| 96 MiB | 97 | 148 | One, before pacing |
| Unthrottled | 324, 246, 531 | 422, 693, 1,040 | Three |

At 16 MiB/s a full range moves in 4 s, which suits a move every few minutes. It is at the target, not safely within it. I
did not find what causes the remaining rise. From 96 MiB/s up, most slow log syncs coincide with a write-back or with the
zero-filling of a new segment, on the one disk that all twelve members share. The benchmark's logs had not reached their
window, after which segments are recycled and not zero-filled.
