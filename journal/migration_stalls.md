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

## The first default speed

| `migration_bytes_per_second` | Rise of the read p99, % | Rise of the write p99, % | Runs |
|---|---|---|---|
| 16 MiB | 14, 4, 22 | 22, 7, 21 | Three, alternating with the 32 MiB and unthrottled rows |
| 32 MiB | 82, 8, 42 | 80, 21, 56 | Three |
| 96 MiB | 97 | 148 | One, before pacing |
| Unthrottled | 324, 246, 531 | 422, 693, 1,040 | Three |

16 MiB/s was at the target, not safely within it, and the balancer had its own default of 32 MiB/s.

## The disk

I expected the misses to come from the protocol's serial commits. A second trace, on a quiet host, showed the time from
the fence's append, in ms, over 16 moves at 8 or 16 MiB/s:

| Fence committed | Prepared | Config service committed | Queued requests released |
|---|---|---|---|
| 0.7-1.8 | 1.5-2.7 | 2.3-4.2 | 3.1-5.3 |

That is four syncs with no group commit delay between them, and a queued write then needs a fifth. Overlapping the fence with
"prepared", or serving before the decision is applied, would each save about 1 ms and weaken an invariant, so I built
neither. Requests beyond 10 ms coincided with slow log syncs instead. Twelve members share one disk here, and a sync waits
for whatever write is ahead of it:

- **Zero-filling.** Each new 16 MiB segment was filled by 32 synchronous writes in a row. On a busy host one such burst or
  another was in progress for a quarter of a move. It now follows the log: 128 KiB of direct, unsynced zeros per 43 KiB
  that the log writes. Batches of 384 KiB or more cause none, because growing a file then costs less than writing it twice.
- **Write-back.** A paced write-back now writes 128 KiB every 1.5 ms, not 512 KiB every 4 ms.

Each figure below is one period of 8 or 9 s with moves, against the period before it. Equal periods without moves differ by
up to 40% in read p99 and 20% in write p99, so only large differences count.

| Variant, at 16 MiB/s unless stated | Rise of the read p99, % | Rise of the write p99, % | Longest request to the range, ms |
|---|---|---|---|
| Zero-filling in bursts | 33, 16 | 43, 20 | 9.6, 5.6 |
| Paced zero-filling | -16, -4, 33, 14 | 5, 14, 58, 25 | 7.4, 8.0, 15.2, 6.8 |
| That, with chunks of 64 KiB instead of 16 KiB | 21 | 22 | 7.6 |
| That, at 8 MiB/s (the second with 32 KiB chunks) | 19, 4 | 22, 16 | 7.2, 7.8 |
| Paced zero-filling and 128 KiB write-back bursts | 5, 0 | 10, 9 | 7.0, 5.9 |
| That, and at most 128 KiB for a deferred follower | 5, 18 | 18, 14 | 6.6, 6.7 |
| That, and no deferral | 19, 3 | 27, 5 | 7.8, 6.3 |
| 128 KiB bursts and deferral, at 8 MiB/s; these periods ended before the fence | -7, -25, 12 | 2, -11, 4 | |

Halving the speed did not help until the write-back's bursts were smaller, and paced zero-filling alone shows no gain beyond
the noise. Chunk size and deferral stay as they were. The default is 8 MiB/s, for the balancer too, because 16 MiB/s left
no margin. A full range then moves in 8 s, and draining a shard of 67 GB takes 2.3 hours unless the operator raises the limit.

The table omits each cluster's third pair of periods at 16 MiB/s, 60 to 90 s after its start. In all four clusters that pair
had a longest write of 19 to 27 ms and a write p99 of 5 to 10 ms already without moves, and up to 43 and 19 ms with them.
The cluster at 8 MiB/s, which had written less, did not. I suspect the first compactions, which all members start together, but did not trace it.

That was not enough. The final runs of 18 s, in [the table of stalls](stalls_before_0_2_0.md), raised the read p99 by 25, 25 and 5% and the write p99 by 27,
18 and 13%, and the longest requests were 10.1, 10.5 and 8.2 ms. They were not traced. The periods of 8 s had misled me: they
were too short and too few for effects of this size. The rise is about 0.17 ms for reads and 0.5 ms for writes. Still untested:
a control with no moves in either period, since the period with moves always comes second, and members on separate disks.

## From 8 to 24 MiB/s

The next trace recorded every loop turn, background job, table read, log sync and client request. For each kind of event I compared
its share of all requests with its share of those above the p99, and plotted the log syncs' p99 by second. That finds causes even
where the p99 itself is noise. The fence was not the cause of the longest requests; it is shortened in [migration.md](migration.md).

| Finding, at 32 MiB/s | Change | Evidence of the gain |
|---|---|---|
| Every 8 MiB, one non-blocking read of 16 KiB took the donor's loop 3 to 8 ms. It hit a page with the kernel's readahead mark, which starts 8 MiB of I/O in spite of `POSIX_FADV_RANDOM` and sets the next mark. The first mark probably comes from the ingestion, which opens a file without that advice. | Every table file gets the advice when it is opened. | No such read remained. |
| The donor read each chunk on its loop: 0.06 ms, and 0.2 to 0.6 ms at the p99. | `CopyReader` reads 256 KiB ahead on a background thread. | 0.01 ms, and 0.07 ms at the p99. Timed together with the first row. |
| The recipient's deferred follower got 512 KiB at once, in a turn of 0.47 ms (p99 1.1) on the primary, 75 times per second. | No deferral during a copy. | Read p99 0.84 ms against 0.99, one run each. It costs 16% more syncs in the cluster, and 0.3 cores. |
| The changes of a move, about 2 MB, came in chunks of 256 KiB, in turns of 0.4 ms (p99 1.6). | They are paced like the copy while their backlog shrinks. | Turns of 0.07 ms (p99 0.3). |
| After two or three donations, removed ranges covered half of the donor's files. `SpaceReclaimer` then compacted on all its members, at 150 MB/s together, and the syncs' p99 rose from 1.1 to 1.9 ms. | It runs at the usual pace unless that would take over five minutes. | Read and write p99 of 0.85 and 3.13 ms against 1.01 and 3.63, one run each. Freeing a dropped collection in a small store takes up to five minutes. |

`benchmarks/migration.js` at 24 MiB/s, three alternating runs. The new commit also has the changes of
[tail_latency.md](tail_latency.md), so the gain is not that of this table alone.

| Commit | Longest request to the range, ms | Rise of the read p99, % | Rise of the write p99, % |
|---|---|---|---|
| 4a9c4da | 18, 29, 53 | 28, 12, 172 | 150, 423, 639 |
| **95dadac** | 5.5, 5.8, 9.0 | 10, 5, 31 | 6, 4, 17 |

The host withheld 8 and 3 s of CPU time in the third pair, whose new commit had a write of 36 ms already without moves.

32 MiB/s had a read p99 of 0.84 and 0.85 ms and a write p99 of 3.13 and 3.19 ms in its two quiet periods, about 12% and 8% above
a quiet period without moves. It is not the default because a shard that only receives then fills a layer in less than 4 s, which the
Store takes for a bulk load and compacts unthrottled (calculated). The benchmark's range alternates, so it would not show that.

Unthrottled, 95dadac moved 113, 110 and 165 MB/s on a newly started guest. Nearly the same code had given 205 and 208 as the last
run on two other guests, so I suspected a regression. Three alternating pairs on a guest that had run for hours show none: 163, 181
and 184 MB/s for 4a9c4da, against 162, 189 and 192. My guess is memory and disk blocks that the host had not yet backed; it is untested.

What failed:

- **Small pages for the heap while a range is received.** On 5 cores, 54 to 88% of the slow reads overlapped the prefaulting of
  a huge page, which took 18 to 26% of the time. On 12 cores it was 19% and 4%, and the read p99 without those requests was 0.87 ms
  instead of 0.89. I removed it. `SCHED_BATCH` for that thread alone did not help on 5 cores.
- Pacing the recipient's measurement of its new range. Unpaced, it overlaps at most 1% of the slow requests.
- Compaction bursts of 128 KiB instead of 512: no gain beyond the noise in two runs.
- Seven runs on a guest whose host withheld 1,600 s of CPU time in 520 s showed nothing. Read the steal time first.

## A step-down

The same trace, in ms from the primary's last accepted request, for four step-downs at 70% load:

| Successor asked | Election won | Successor serves | Both routers know it |
|---|---|---|---|
| 1.1-1.9 | 1.9-2.7 | 3.0-4.3 | 3.9-4.9 |

The longest requests of those runs were 10 to 13 ms, and 8 to 12 ms without a step-down. The protocol was not changed. That
trace predates the smaller cache on followers; the final runs, after it, gave 14 to 20 ms.
