# Large requests on a router's loop

## The problem

`$in` of 100,000 keys with a projection was quadratic: each batch of 256 keys carried the whole filter, which the shard compiled again.
Under a hashed `_id`, the planner also paired every hash with every value, so 30 keys became 900 look-ups, and more than 100 became a scan.

| Option | Outcome |
|---|---|
| Omit the filter when the keys imply it | Needed, but not enough: any further predicate, a sort, a count or an `updateMany` brings it back |
| Cache compiled filters on the shards | Rejected: shards would hold state for a cursor, and the list would still be sent with each batch |
| Remove the clauses that the keys enforce | Rejected: never applies to a hashed field other than `_id`, whose key does not imply equality |
| **Windows of 256 keys, each with only its part of the `$in`** | Chosen. It also bounds the time to divide keys among shards, which cannot leave the loop because the routing table changes in place. |

A window is read after the previous one, so a long list is not read from all shards at once. A long list on a secondary index is still
sent with each batch.

## Measurements

Latency on the shared host was dominated by other work (load average about 100). So the measure is the CPU time of the router's
loop thread in one turn, between two calls of `epoll_wait`. Each row is one run of about 4 s, with one or two clients of a neighbour of
`benchmarks/predictability.js` and no main job. Page faults of the virtual machine count as CPU time, and cause the highest values.

| Neighbour | b21c06d: operations, turns above 2.5 ms, longest | Now |
|---|---|---|
| `in-100k` | 4, 88, 460 ms | 10, 1, 2.9 ms |
| `sorts` | 18, 318, 74 ms | 21, 2, 4.2 ms |
| `groups` | 12, 138, 57 ms | 13, 4, 18 ms |
| `read-15m` | 60, 216, 224 ms | 119, 12, 65 ms |
| `batches-100k` | 5, 62, 242 ms | 4, 42, 4.0 ms |
| `replace-15m` | 3, 24, 62 ms | 12, 12, 8.4 ms |

After the move to background jobs and sliced copies, stack samples of the remaining long turns showed three causes that I had not guessed:

| Cause | Turns above 2.5 ms before and after its fix |
|---|---|
| jemalloc returned each freed block of 8 MiB or more to the kernel at once. `oversize_threshold:0` does not reach arena 0. | `read-15m`: 110 in 64 operations, then 12 in 119 |
| A batch's reply grew, and was copied, with each fetch | `sorts`: 40, then 2 |
| A 15 MiB statement was copied in one step while its round was planned | `replace-15m`: the longest took 12.5 ms, then 8.4 ms. What remains is the serialization of the request. |

A round of 1,024 statements takes about 3 ms on that host. Ending it after a quantum was rejected without a trial, because each round waits
for a commit.

## Stopping a command

I killed nine kinds of long command, once with `killOp` and once by closing the connection, and watched the cluster's CPU time. Seven
stopped within 0.5 s. An index build continues by design. But the stages after a `$group` or `$sort` ran in one job, which went on for
as long as I watched (over 20 s). Four such commands would have occupied all compute threads, and with them every TLS handshake. A
cancellation flag would not have given other jobs a turn, so a pipeline now flushes one document at a time.

## The first key after a large delete

| Cause | Change | Effect, one or two runs each |
|---|---|---|
| Each of 64 scans walked the same 500,000 tombstones, on the threads that serve cache misses | Scans that start where a collapse is running wait for it | Read p99 of the first second, on 8 cores: 65 ms, then 12 and 21 ms |
| A scan's quorum exchange waited for the writers' next batch | It starts at once | The neighbour's share was 49% before; see [the table of stalls](stalls_before_0_2_0.md) |

On 8 cores, `groups`, `sorts` and `regex-scans` miss the targets because the loops wait for a CPU. Giving the `compute` and `scan` threads
nice 10 or 19 left `groups` at a read p99 of 51 and 34 ms, against 70 and 38 ms, so I did not keep it at first.

## The weight of compute and scan threads

On 32 cores, `logins` (16.1 ms) and `groups` (12.4 ms) were the last neighbours above the read target. Both keep every `compute` thread
busy. So I repeated the trial above, with three alternating runs of each variant on one guest of 8 cores that ran all nodes and clients.

| Variant | `groups`: read p99, ms | Its share, % | `logins`: read p99, ms |
|---|---|---|---|
| Equal weights | 42.5, 26.6, 26.1 | 48, 61, 52 | 1,820, 2,420, 2,460 |
| `read_thread_count = 2`, which halves both pools | 30.0, 41.0, 49.7 | 53, 56, 54 | 1,310, 1,380, 1,880 |
| **Nice 10 for both pools** | 22.5, 26.1, 17.9 | 54, 61, 58 | 496, 614, 647 |

The gain for `logins` is clear, and the ranges of `groups` touch. Neither meets its target on 8 cores, and in none of the nine runs did
the logins end within 30 s. Request pacing is not the main cause: with and without it, one run each gave 40 and 26 ms for `groups`, and
4,720 and 3,110 ms for `logins`. The load generator competes for the same CPUs, and its part of these latencies was not separated.

I feared that members would apply large writes too slowly and hold elections. On the same guest none did:

| Neighbour | Read p99 with equal weights, ms | With nice 10 | Share before and after, % |
|---|---|---|---|
| `replace-15m-32` | 23.6, 63.5, 112 | 19.5, 18.2, 16.9 | 69, 57, 49 and 62, 55, 54 |
| `regex-scans` | 130 | 39.9 | 66 and 62 |
| `push-8m` | 9.0 | 11.1 | 96 and 107 |

On 32 cores, with this change and others, three runs of `groups` gave 7.5, 7.7 and 7.8 ms. `logins` gave 16.6, 17.7 and 10.4 ms, so
with idle cores its cause is another one, which I have not found.

## The end of a burst of logins

A timeline on an idle guest with 32 cores showed the cause. The main job alone keeps each of the two routers 43% to 67% busy with TLS. The read
p99 was 4 to 8 ms while the handshakes ran, and 10 to 91 ms in the last two seconds. Then each client process finishes its thousand logins per
router at once, sends their first commands and disconnects. Those commands were point requests. The logins' tasks were bulk, but most of their
cost is in `read` and `write`, which no class is charged for, and epoll reports sockets in the order of their input.

| Variant | Read p99, ms, runs in order |
|---|---|
| Before | 23.6, 9.5, 8.6 |
| `SCHED_IDLE` for `compute` and `scan` threads (not kept) | 16.9, 9.2, 11.0 |
| `read_thread_count = 2` | 9.1, 19.2, 9.0 |
| Before, on another guest | 59.9, 19.7, 37.4, 11.9 |
| **A second epoll set for new connections, of which a turn serves four; no alert at a disconnection** | 7.3, 14.1, 9.5, 7.4 |

The last two rows alternated. The host withheld 49 s of CPU time in the run of 59.9 ms and 20 s in that of 14.1 ms, and at most 10 s in the others. The
logins' share was 77% to 88%, against 84% to 87%. The two changes were not measured apart. In a profile of the disconnections, OpenSSL's alert
about the missing `close_notify` was about half of the loop's time.

A connection leaves that set one second after its login, by a timer. A count of requests would leave a pool's rarely used connections behind
the next burst.

## Three neighbours without a margin

The host's stolen time varied between these runs, which did not alternate. The changes are cumulative.

| Neighbour | Cause | Change | Read p99 before, ms | After |
|---|---|---|---|---|
| 2,000 writers on one document | Each commit releases its writers together, and their next requests filled the routers' point queues for 10 to 12 ms | Beyond 32 writes of one key in progress on a router, a write and its connection are bulk | 11.3 to 23 | 3.6 to 4.4 |
| Sorts | Turns of 10 ms while the heap grew. I inferred faults of huge pages that the loop reached before the prefault thread. | Only pages that this thread is about to touch may be huge | 7.7 to 11.4 | 4.5 to 7.2 |
| `$in` of 100,000 keys | The same. A router's longest turn fell from 10 to 4 ms. | The same | 4.5 to 10.8 | 3.9 to 5.0 |
| `$group` into 200,000 groups | A shard's loop serialized and freed tens of thousands of strings per reply | Results are concatenated up to 64 KiB, and a router's job splits them | 7.9 to 9.7 | 5.3 to 5.5; 8.1 to 8.3 with a stolen core |

The writers of one document completed 30,600 writes per second beside the main job, against 30,700 before. With all three changes, two saturated routers and 3 shards took 72, 75 and 80 µs
per operation, against 90, 79 and 79 in alternating runs of 6 s on a busy host.

A queue per key on the router was not built:
its waiters would bypass the limit for a stalled shard.

The first packing reused the path of plain scans, which also moves the scan onto the loop. That raised the read p99 to 28 ms, and one string for
all results of a large `$unwind` failed a test whose nodes have a memory limit.
