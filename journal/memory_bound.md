# Keeping large documents and index builds within the memory bound

## Problem

A member is documented to stay within `cache_bytes` plus a quarter plus 32 MiB. On b21c06d, index builds and documents of 15 MiB took
up to 2.3 times that. `benchmarks/memory.js` reads `VmHWM` after each workload, with a `cache_bytes` of 256 MiB: a bound of 370 MiB
with the binary.

## Causes

| Cause | Change |
|---|---|
| RocksDB keeps a value in one block, and a compaction holds two copies of the current block of each input | Values above 512 KiB are stored in chunks (3770ed0) |
| Every waiting request had loaded its document | `LoadBudget` admits loads by their bytes, and a reply counts until it is sent (3770ed0, 52d2bd0) |
| jemalloc kept freed pages for ten minutes, to avoid page faults | A thread purges them when the process is within 48 MiB of its bound (3770ed0) |
| An index build's sort buffer and a large value's copies were outside the budget | The value cache shrinks by their size (52d2bd0) |
| Scans and multi-document updates loaded large values outside `LoadBudget` | Each background read of a range with such a value takes a permit |

The figures for what each of these gains by itself were lost in a restart of the machine.

## A wrong guess

With a scan's permit at the size of one value, 32 concurrent `updateMany` commands peaked at 392 MiB. I first suspected that they
release their documents before their commit. But single updates do that too, and peaked at 360 MiB. The difference was two
documents: a scan holds the joined value and its visitor's copy at once. With a permit of twice the size, three runs peaked at
325, 327 and 326 MiB on the primary.

## Cost

A scan's permit is twice the member's largest value, whatever the scan reads. At 256 MiB, one document of 15 MiB therefore makes the
background reads of its range run one at a time. At 12 GiB, 25 run at once. Ranges without a large value are not affected.

## Small caches

Below a `cache_bytes` of 256 MiB, the value cache is too small to give up the memory of a build or of a large document. At 16 MiB, whose
bound was 70 MiB with the binary, index builds peaked at 117 MiB and updates of 15 MiB documents at 230, 238 and 253. That peak hardly depends on the
cache: 236 MiB at 1 MiB, and 255 at 128.

| Option | Assessment |
|---|---|
| Size the sort buffer by `cache_bytes` | Not built. It would help only builds, and no buffer makes a document of 15 MiB fit a bound of 33 MiB. |
| Refuse a `cache_bytes` below 256 MiB | Not built. Small members with small documents are useful, for example 180 of them on one host. |
| **A fixed term in the documented bound**: max(`cache_bytes`, 256 MiB) in place of `cache_bytes` | Chosen. No code changed, and the bound at 256 MiB and above is the same. |

The allocator still purges at the smaller bound, which members without builds and large documents keep. Such small caches are slow with
large documents: the 96 replacements took 620 s at 1 MiB and 70 s at 128 MiB, with four clusters on 5 CPUs and their files on tmpfs.

## The cost of the purge thread

Near its bound, the thread reads `/proc/self/statm` every 4 ms, also on an idle member. On separate machines with a cache of 128 MiB, that and the purges
were 10 and 16% of two followers' samples, and 5% of the primary's. A process grows only while it runs, so in a9ac806 the thread slept on the process's CPU
clock. The shares fell to 1.0, 1.4 and 3.8% (one profile of 20 s each, with a poll every 8 ms of CPU time).

That was **reverted**. CPU timers expire only on scheduler ticks, and on guests with 3 cores, replacements of 15 MiB peaked at 367, 362 and 342 MiB of the 370
allowed. With a poll every 4 ms of CPU time, they peaked at 343, 371 and 353. On the wall clock again, a guest with 4 cores had 366 and 353, so the clock may not be the cause. A large cache leaves more headroom, and so polls less often.

## Thread caches

Members limited to 146 and 195 MiB were killed in `benchmarks/steady_state.js`, during its final index build. I suspected the build's sort buffer, the prefaulting, and dirty pages of the page cache. But a heap
profile had 51 MB of live blocks at 140 MiB of resident memory. jemalloc's statistics had the rest: 120 MB in the caches of 43 threads. Those are sized for the event loop, and a semaphore had woken the
32 read threads in rotation, so each filled its own. That broke the bound at any `cache_bytes` below about 1 GiB, by calculation. `benchmarks/memory.js` has too few concurrent misses to show it.

| Option | Assessment |
|---|---|
| Smaller caches for all | jemalloc 5.3 has one size for every thread, and the loop's saves 1.6% of the CPU time |
| A flush after each job | The next allocation refills hundreds of blocks |
| No cache on any pool thread | A write-back's frees would take the lock that the loop needs, one at a time |
| **A job wakes the first idle thread. A pool that waits for the disk has caches on its first two only. A thread flushes its own after a second without work.** | The caches held 10 to 18 MB, and the same run peaked at 126 MiB with the binary |

The sort buffer is now at most a sixteenth of `cache_bytes`; its share of that gain was not measured. In the unit test, 32 read threads kept 200 MB before the change.
