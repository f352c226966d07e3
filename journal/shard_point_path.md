# The shard's point path

## Problem

At the real fan-out, the three members of a shard took 43 to 47 µs per operation, and the primary's state loop 32 of them. About half
of that was user time in a flat profile. A read made 14 allocations and six coroutine frames on the primary, and an update 98
allocations over the three members. With I/O threads, the state loop's own time decides how many operations one shard can serve.

## Design

**A function that rarely waits returns a `Step`:** its result, or else the task that waits. Callers await it as they did a task, so
admission, the checks of a follower read and applying an entry kept their callers. The write step is one plain function, `try_step`,
which returns what blocks it; one coroutine waits for that and calls it again.

**A request has one coroutine, in reused memory.** `rpc::Call` holds the request, the reply and the frame, and each method has a pool of
them. `optional` submessages make `Clear()` keep their memory. A call is not reused if a message had more than 8 KiB, or if a background job
still shares the request.

**The two waits that every request has need no frame.** `PrimaryWait` is an awaiter in the list of a confirmation round, or in a deque
ordered by log index. Its timeout enters the scheduler's ordered set only when it could be due.

**A turn's point requests start together,** after all connections have been read. Behind 200 routers each connection delivers one request, so
a prefetch per connection had overlapped nothing. A connection's queue, from which a saturated member starts every request, prefetches for
its next twelve.

| Alternative | Why not |
|---|---|
| An operation object with a phase field, a coroutine only when it blocks, and one loop that sends the replies of a round | Every primary read and write waits once, so its state must be stored somewhere. A reused frame is that object, and the compiler writes the phases. One loop would save a reading of the clock per reply. Not built. |
| A fixed binary header for point requests | Routers of release 0.2.0 send Protocol Buffers, so the shard needs that parser anyway. Parsing a read into a reused message takes about 600 of its 5,000 instructions. |
| Caching compiled updates by shape | Compiling a scan takes 4,300 of about 30,000 instructions, and a cache would still have to compare every name and check every operand. Not built. |
| Encoding a log batch once for both followers | One encoding takes about 700 instructions per update. The deferred follower's fragments have other boundaries, so it needs a cache of runs in the shipping path. [Built later](member_cache_misses.md). |

## Results

Instructions are from `valgrind --tool=callgrind` on `AllocationTest`, which also asserts the allocations.

| | Before | After |
|---|---|---|
| Allocations of three members per read | 15 | 0.5, all of it per batch of 100 |
| The same per update | 98 | 30 |
| Instructions to describe a scan for the log and change streams | 9,900 | 3,100 |

The first column's allocations were counted on real processes. Of the 30, 18 are values and log entries that a member keeps, at two
allocations each.

Two clusters ran side by side on a shared Xeon guest with a load average near 80, with both primaries' loops on one CPU, one router each
and logs in memory. Cells are µs of the primary's loop per operation, with the kernel, as the median of three periods of 4 s. The
periods of a run differed by at most 7%. The followers' loops changed by less than 6%, except for their own reads.

| Load | Before | After |
|---|---|---|
| The main job, 12,500/s | 18.0 | 15.5 |
| Projected reads, 12,000/s | 12.7 | 11.0 |
| Reads of up to 30 keys, 1,500/s | 56.6 | 53.7 |
| Follower reads, 10,000/s; the followers' loops | 9.6 | 8.5 |
| Inserts, 3,000/s | 44.9 | 38.4 |
| `findAndModify`, 3,000/s | 49.5 | 42.6 |
| Batches of scans, 300/s | 705 | 651 |

The first row is of the calls, steps and waits together; they were not measured apart. The prefetches for queues and for the primary's own
entries, with three fewer readings of the clock per write, then gained 2.5% at 12,500/s and 2.5% at 24,000/s. The other rows include them.

On a quiet 32-core guest, one shard behind 200 routers with I/O threads took 12.7 µs of its state loop per operation at 50,000/s, against
14.6 before, and 11.0 against 13.3 at 75,000/s. That is one run each, without the later prefetches. Both builds missed the latency targets at 75,000/s,
while pings kept the routers and the load generator 85% busy. Without the pings, the new build served 75,000/s with a read p99 of 4.9 ms and a write p99 of 6.1, at 11 µs.
It did not serve 100,000/s. At the design rate, three runs gave 29.3 µs on the primary against 42.7 for release 0.2.0, which includes other
changes, and 8.3 µs on the followers for both.

## What I got wrong

- **I expected frames and allocations to be half of the user time. They were a fifth.** The rest is the cost of running cold. A loop that
  sleeps between ticks retires about 0.35 instructions per cycle (estimated; the guest has no counters), and a follower spends 40 µs of user time on a heartbeat, about 0.5 µs in each
  function that it passes. Removing a function saves its cache misses, but making one shorter saves almost nothing.
- **Profiles taken one after the other were useless on this host.** The same binary differed by 40%, and one pair showed the new code as
  slower. Only the runs side by side resolved a few percent.
- **A forced slow path changed what load seeds measure.** A forced background preparation is bulk work, so 18 of 70 overload seeds
  failed. Seeds with CPU costs force none.
- A shortcut that looked for `$currentDate` took every statement's `document` for BSON. That of a recorded value is not, and 8 of 60 seeds crashed.

## What remains

| Cost at the design rate | Size |
|---|---|
| A tick's quorum exchange | About 100 µs on a follower, and about as much on the primary; 4 to 5 µs per operation together |
| RocksDB's look-up of an insert's absent key | About 15 µs per insert, 0.6 per operation |
| Small pages in the first 150 MiB of the heap | `MALLOC_CONF=thp:always` saved 7% of the primary's loop and 5% of the followers', side by side. It makes idle nodes too large, so only a large heap is [converted](member_cache_misses.md). |
