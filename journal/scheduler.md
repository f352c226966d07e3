# Work classes, quanta and large messages

## Problem

One FIFO loop served heartbeats, point reads and bulk work alike, and a turn ran until nothing was ready. `TurnQueue`
([failover_backlog.md](failover_backlog.md)) and two accept limits bounded only the requests and connections that a turn started.
A 15 MiB message also occupied its connection until its last byte, and cancelling a task waited for its disk job.

All figures are from `benchmarks/predictability.js` on a 32-core AMD EPYC virtual machine, with the main job at 25,000 operations/s.
Unless stated, two clusters ran at once on 16 cores each. The main job alone has a read p99 of 3.2 to 3.7 ms.

## Shares, budgets and quanta

The first version had a quantum of 250 µs, a turn budget of 1 ms, and shares in the ratio 4. Each row changes one of them. Cells
are the main job's read p99 in ms, and in brackets the neighbour's operations per second, for two runs.

| Variant | Batches of 100,000 updates | `$in` of 5,000 keys |
|---|---|---|
| First version | 9.7, 9.3 (1.47, 1.33) | 10.6, 11.4 (217, 209) |
| Strict priority (ratio 1,000) | 8.7, 9.6 (1.50, 1.35) | 11.1, 12.0 (238, 212) |
| Equal shares | 10.2, 10.0 (1.51, 1.51) | 10.8, 11.8 (234, 209) |
| Turn budget 250 µs | 9.6, 10.4 (1.40, 1.29) | 10.4, 11.5 (187, 217) |
| Turn budget 4 ms | 9.9, 9.2 (1.54, 1.36) | 10.5, 10.9 (224, 211) |
| Quantum 1 ms | 12.9, 12.8 (1.64, 1.52) | 16.0, 17.7 (252, 221) |
| **Quantum 100 µs** | 7.2, 8.6 (1.12, 1.20) | 8.8, 8.7 (217, 190) |

- **Only the quantum matters at this load.** I expected the shares to. But point tasks need a small part of the loop, and most of
  the main job's time is in system calls that no class is charged for. So point work never exceeds its share.
- **Shares stay**, although strict priority was no slower. Under overload, priority would stop migrations and long requests
  altogether. This benchmark has no such case; `SchedulerTest` checks the division.
- **The quantum is 100 µs.** It costs the batches about a sixth of their throughput.

## What else delayed small requests

| Cause | Change |
|---|---|
| A reply waited for the slice of bulk work before the poll, and for the one before the send. | A turn sends urgent output first, and runs long work afterwards. |
| Fragments let small replies overtake in the sender, but a shard writes faster than a router reads, so they should queue in the router's socket instead. I inferred this from a read p99 of 34 ms beside 15 MiB reads, and did not measure the queue. | Bulk fragments have a window. It doubles per round trip, and halves when a read finds 192 KiB waiting. |
| jemalloc 5.3 ignores `oversize_threshold` for its first arena, and purged every free extent of 8 MiB on the loop. | The threshold is set through `mallctl`, and large heaps purge on a background thread. |
| The kernel waits for an RCU grace period when it doubles a threaded process's table of file descriptors. Not measured by itself. | The runtime reserves 65,536 entries at its start. |
| The commands of a login were point work. | They are bulk work until the connection is authenticated. |
| A mass disconnection woke a thread per closed TLS socket, which was 38% of the samples in the routers' turns above 3 ms. | A turn's unawaited jobs are queued together, and threads are woken by a semaphore. |

The quantum and the first, second and fifth of these changes were made together. Read p99 in ms:

| Neighbour | Before | After |
|---|---|---|
| 8 readers of 15 MiB | 33.8 | 8.1, 7.9 |
| `$in` of 5,000 keys | 10.6, 11.4 | 6.3, 5.9 |
| `$in` of 100,000 keys | 16.9 | 8.8 |
| Batches of 100,000 updates | 9.7, 9.3 | 5.5 |
| 2,000 writers on one document | 18.9 | 5.7 |
| `$group` into 200,000 groups | 16.0 | 13.2 |
| 10,000 TLS logins | 32.5 | 35.3 |

Other commits lie between the two columns, among them the new replication, so the gains are not the scheduler's alone. Making logins
bulk work showed no gain. The last change came after these runs.

I considered two alternatives to the window. A small `SO_RCVBUF` cannot be raised again for a long link. A second connection for
bulk work does not help the large reply to a point request.

## The backlog after a failover

`TurnQueue` had four constants and a doubling rule. Now each connection has a queue per class, and a task that starts its requests
for one quantum. The scheduler's rotation then gives every router's oldest requests an early start, and several replies still share a
system call. I rejected one queue in deadline order, because it scatters a turn's replies over all connections: a similarly small
batch had collapsed the throughput before. Only `RpcSchedulingTest` checks this. The run with 140 routers was not repeated.

## Cost

`benchmarks/compare.js`, release builds without PGO, one cluster, three alternating runs of 10 s. The commits differ only by the
scheduler, the rpc layer and the jobs that left the loop.

| | µs per operation, saturated | At 25,000 operations/s |
|---|---|---|
| Before (8e007cf) | 59.6, 51.3, 51.7 | 104, 98.6, 99.3 |
| After | 65.2, 53.8, 52.6 | 102, 106, 101 |

The host withheld CPU time in the first two rounds. The quiet round suggests a cost of 2%. Reading the clock was 1.3% of the loops'
samples, so a turn now reads it twice less. That change was not measured.

## A deadlock in the allocator

The new log thread froze routers. Its first call of the allocator was to free a large buffer. With custom extent hooks, jemalloc's
default merge hook then initializes the thread's cache, and allocates while it holds the arena's lock. Any thread could have met
that, so the fix is a merge hook of our own rather than an allocation at each thread's start.
