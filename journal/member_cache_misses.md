# A member's time is cache misses

## Problem

After the [point path](shard_point_path.md), a primary at the design rate spent 13.6 of 22.8 µs per operation in user mode, in a profile whose largest
function of ours had 0.6. A write took 34 µs there, and 25 at five times the rate, for the same instructions. A line-by-line profile put the samples
on harmless statements, such as the copy of a 16-byte struct. Each was a load that had to wait for the store buffer, which was full of a copy into new memory.

## Method

A small program spoke the routers' protocol to a primary, with the generator's documents, skew and mix. *Slice* is 200 connections at 12,500 operations/s,
and *dense* 6 connections at 35,000, both paced. Two clusters of 100,000 shipments ran at the same time, with both primaries' loops on one CPU and all followers' on another, on a
shared Xeon guest with a load average of 30 to 110. Figures are ratios of the loops' CPU time per operation, with the kernel, over two or three periods of 3 or 4 s.
Two clusters of one binary differed by 1%.

## Changes

Each row is measured against the build before it.

| Change | Primary: slice, dense | Followers: slice, dense |
|---|---|---|
| **Writes are evaluated when their batch is due** | 0.935, 0.925 | 0.99, 0.97 |
| Huge pages for the first 150 MiB of a large heap, applied to running processes | 0.97, not measured | 0.95, not measured |
| That, with the five changes below | 0.95, 0.94 | 0.95, 0.92 |
| A write's working memory is freed before its commit; new buffers are prefetched; documents are prefetched into the second-level cache | 0.97, 0.97 | 0.98, 0.99 |
| Of that, the second-level cache alone | 0.995, 0.98 | 1.015, 0.99 |

The five were measured only together, except where a figure follows:

- A follower's entries are views of the fragment in which they arrived. Copying each one had taken 0.3 µs per operation.
- The deferred follower gets the bytes that were encoded for the other one.
- The kernel copies a document from the cache, and not from a connection's output buffer. That gains nothing measurable for one document, and 6% of a read of 15 keys.
- A cache entry's hint tells whether the active memtable has its key.
- The next reused call is prefetched.

Ownership and a range's size are found in arrays of the bounds' first 16 bytes. The second search fell from 0.21 to under 0.07 µs per operation in profiles. The first was
not measured, because one shard owns a single interval.

Against commit 6aaca889, commit f6187d83 had ratios of 0.87 and 0.86 on the primary, and 0.91 and 0.88 on the followers. That includes the other changes between them, such as
edge-triggered sockets. An update makes 27 allocations on three members, against 30. The functions of transactions had 6 of 4,704 samples of the members' loops, which omits their inlined branches.

### Other workloads

The build with the first three rows ran beside release 0.2.0, with one router each and 50,000 shipments. Cells are µs of the loops per request, for 0.2.0 and then for this build, from one period of 3 s.

| Load | Primary | Followers |
|---|---|---|
| Batches of 30 scans, 300/s | 551, 500 | 354, 335 |
| Batches of 30 inserts, 100/s | 847, 747 | 574, 547 |
| `findAndModify`, 2,000/s | 51, 41 | 26, 23 |
| Projected reads, 5,000/s | 13.6, 12.4 | 4.3, 4.6 |
| Reads of up to 30 keys, 1,000/s | 86, 97 | 36, 38 |
| Range scans, 200/s | 459, 584 | 83, 84 |
| Follower reads, 5,000/s | 0.4, 0.5 | 9.9, 10.3 |
| A lone reader; a lone writer | 41, 40; 164, 152 | 23, 24; 130, 126 |

Reads of many keys and range scans were slower, so I repeated them with commit f6187d83. The former took 101 and 91 µs on the primary, and 45 and 39 at 3,000/s. Scans took 459 and 614, then 368 and 454, then 338 and 365 in
three consecutive periods, while the read threads' time fell to nothing. So most of that difference is the first read of value files, and 8% remains unexplained. Documents of 200 KB took 171 µs per read
and 283 to 286 per update in both builds. In the runs that only wrote, write-backs and garbage collection often took more time than the loops.

### The write queue

A paced primary commits every fourth tick, so a write has always waited for up to 12 ms *after* its evaluation. It now waits before it. Thirty writes then run back to back, with
their keys prefetched eight at a time, and three ticks of four run only the code of reads. The median read also fell by 0.2 ms, because its quorum exchange no longer waits for the tick's writes.

Whatever takes long must not be found late, or the write would miss its batch and take 24 ms:

| Case | Rule |
|---|---|
| A stale version, a fence, or a document that is not cached | The write is not queued. |
| More than 1% of the requests wait for the disk | None is queued. |
| An insert's or a new session's key has to be read from the disk | The batch waits for it, for up to a tick. I had missed this case, and the unit test found it. |
| The loop has a backlog | The queue resumes as a timer does, ahead of it, and stops yielding after 1.5 ms. The first version waited behind all connections once per slice. |
| An urgent entry leaves in between | The queued writes keep their time. |

## What failed

| Guess | Result |
|---|---|
| New log entries miss the cache because the last 4 MB stay allocated | Keeping 0.3 MB: 0.996 and 1.005 |
| Instruction fetches miss the TLB | The code in huge pages: 0.98 and 1.00, for 20 MB per member. Not kept. |
| A read need not prefetch its document, now that the kernel copies it | Only the first 256 bytes, or every second line: within 2% of prefetching all |

## What remains

On the quiet guest the shard slice's members spend 36% of their time in `sendto`, 8% in `recvfrom` and 6% in `epoll_wait`, which the floor program pays too.

| Cost at the design rate | µs per operation | Why it stays |
|---|---|---|
| A tick's quorum exchange, half of it in the kernel | About 4 | A special message would repeat the consensus core's rules on epochs and recovery, for about 1 µs. |
| Log syncs | 1.5 | Two per batch is the least. |
| Readings of the clock | 0.5 | The scheduler's shares need them. |
| Write-backs, garbage collection and compactions | 3 to 12, by the phase | See [value_files.md](value_files.md). |
