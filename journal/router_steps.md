# A router's point commands as steps

## Problem

Before 60 shards, at its design rate of 3,750 operations/s, a router took about 48 µs per operation, half of it in its own code. The same code takes 7.5 µs
when it is saturated: a paced router sleeps between ticks, and wakes with cold caches. No function had more than 2% of the profile. A read had five coroutine
frames and 16 allocations, and an update six frames and 25 allocations.

System calls were already at their minimum of two `recv` and two `send` per operation, with 0.2 more for sleeping and polling.

## Method

Two hosts gave the figures, and they must not be mixed.

- **Paired:** two routers of different builds share one CPU and one generator before 60 shards, on a 32-core Intel guest whose other CPUs, and this one's idle
  time, were compiling. A profile splits their time. Equal builds differ by up to 2%.
- **Quiet:** `benchmarks/fan_out.js` on an idle 32-core guest.

## What was built

An `Operation` is a plain function that returns its result, or the condition or the task that it waits for. The connection's coroutine waits and calls it
again. `PointRead`, `WriteExecutor` and the call to a shard are operations. A first attempt that is answered within 30 ms needs no other frame; retries, discovery,
large documents and statements on several shards remain tasks, which the same step function starts. The simulator forces each of those tasks at random.

| Change, in order | Paired: user µs | Paired: total | Quiet: µs |
|---|---|---|---|
| Before | 21.3 | | About 48, on another guest; release 0.2.0 takes 67.2 |
| Steps; pooled buffers and messages; the document copied once; no search for the shard or its connection; fewer readings of the clock | 16.9 | -10% | 42.5 |
| An index of 8-byte prefixes for the key's owner; a prefetch of a stream's handler | -1.2 | -3% | 42.1 |

The parts of each row were not measured separately. The owner's look-up fell from about 1.3 µs to 0.4 at 4,800 ranges. A read now allocates nothing, and an
update only the string of its session; `router/allocation_test.cc` asserts both.

The state of a command comes from a pool, most recently used first, and does not belong to its connection. [With thousands of connections](router_overload.md#cold-buffers),
memory that a connection keeps is colder than any other.

## What was not kept

| Option | Result |
|---|---|
| A fixed binary layout for point requests and replies | Written, and dropped before it ran. Reused messages allocate nothing either, and Protocol Buffers now take about 0.6 µs of a read. A shard must parse them for release 0.2.0 in any case, so every field of the header would have had two encodings. Only a read's reply is parsed by hand, because that saves a copy of the document. |
| Prefetching the 178 KB of hot code after each sleep | It saved 1.2 µs and took 3.3. I had expected instruction misses in L2 to be most of the cost. |
| Huge pages for the code | Paired, no change |
| Huge pages for a small heap | Paired, -5% in one run; quiet, 41.2 µs against 42.1. Not worth 4 MB in each router, or a rule for when to use them. |
| One pass that both validates and parses the command | Not built. Validation takes 0.5 µs, and I estimate that half of that is for inserted documents, which no other pass reads. |
| Edge-triggered polling, and shards' sockets in only one epoll set | Not built. A descriptor is polled about twice per message, so this would save an estimated 1 µs. The rotation of a saturated loop and large transfers rely on level triggering. |

With a process that only spins on the routers' CPU, which keeps the compilers off it, the same build took 26 µs instead of 40, and 10 of user time instead of 17. So
much of the remaining cost depends on what else runs on a router's core.

## Other requests

Paired, one run each, against the commit before the steps. The last column is against the row's previous result, and is of a change that is not merged.

| Request | Router µs: before, after | With `await_calls` that needs no task group |
|---|---|---|
| A projected read | 54.7, 48.0 | |
| `findAndModify` | 79.0, 69.4 | |
| A follower read | 68.6, 62.2 | |
| `$in` with 1 to 30 keys | 678, 643 | -4% |
| 30 updates | 1,029, 988 | -4% |
| 30 inserts | 1,856, 1,952 (1,528 and 1,530 in its profile) | |
| The depot mix | 103, 90 | |

Sending a follower read's first attempt without a coroutine gained a further 6%, and is not merged either.
The three kinds of batch ran at rates too low for pacing, and the depot mix at 1,500 operations/s per router. A command with many shards still takes about 20 µs of user time for each of them, which is the largest remaining gap.
Its planning can exceed a quantum, and its calls then travel as bulk work, in fragments and with credits.

## A saturated router

A saturated loop serves 64 clients in a turn, so before 60 shards nearly every request was still a message of its own. Such a router now sends to other nodes
only in every eighth turn, or after 10 ms. It stops deferring as soon as a turn finds fewer ready clients.

| `fan_out.js --shapes one-router`, quiet, two runs | Operations/s | Read p50 / p99, ms |
|---|---|---|
| Release 0.2.0 | 32,800 | 122 / 148 |
| Steps, sending in every turn | 35,000 | 44 / 856 |
| In every fourth turn | 39,200 | 44 / 705 |
| **In every eighth turn** | **44,100** | 45 / 590 |

The limit of 10 ms was added afterwards, and is not in these figures; eight turns took about 12 ms. Longer deferrals were not tried. The latencies are those of 4,000 connections in a closed loop. The
long tail does not come from the deferral, since the second row has it too; its likely cause is the [backlog of excess requests](admission_control.md). On the busy host, with the router limited to a third of a CPU, I had seen no gain.

Ticks of up to 48 requests instead of 16 lowered the cost of 3 shards and 6 routers at 156,250 operations/s from 56.3 to 47.9 µs. They also raised the read p50 from 2.4 to 4.4 ms,
and the p99 from 7.6 to 10.6, so they were not taken.

## What stands in the way now

Of 38 µs in the paired profile, sending takes 15.6, receiving 3.1, epoll 2.2 and the entry to the kernel 1.4. Of the 15.4 µs of user time, the 60 hottest instructions have a third,
nearly all at a first load of a shard's, a connection's or a buffer's memory. The rest is spread over 2,000 addresses. Fewer
[wake-ups](reply_polling.md#one-poll-per-shorter-tick) gained nothing either.

## Cold memory and repeated fields

### Where the time was

Paired runs as above, of 5 s each; equal builds differ by up to 4%. Doubling the tick from 2 to 4 ms lowered a router's cost from 46.4 to 37.5 µs, which means 135 µs per tick, half of it in the
kernel. On the quiet guest a tick costs only about 45 µs ([ticks](pacing.md#other-periods)). Callgrind counted 18,500 instructions per operation, in 364 functions on 183 pages. Validating and parsing the command
took 3,700 of them, mostly for the session, the cluster time and the other fields that hardly change. The 70 hottest addresses, nearly all first loads, had 14% of the samples.

| Change | Gain by itself, µs of about 31 | Kept |
|---|---|---|
| Prefetch lists. A call lists what its caller will use, and the loop loads that before `recv`. Each shard has a list of its client, member, connection and stream. | 1.2 | Yes |
| `TrailerCache`: the shared fields at a command's end are compared with those of an earlier command | 1.3 | Yes |
| Sockets are edge-triggered while they have no unfinished transfer, so that epoll does not poll each a second time after the sleep | 0.7 | Yes |
| The three together, against the commit before | 2.3; before 3 shards at 31,250 operations/s, 11.1 to 9.8 | |
| The connection's waiter beside its prefetched state instead of in the coroutine's frame; pools for 640 commands instead of 128 | 0.6 of user time, paced and saturated | Yes |
| `syscall` instead of the C library's `send` and `recv`, which make two atomic updates | None: 1.2 and -1.0. The updates only wait for earlier stores. | No |
| The 364 functions next to one another, by LLD's ordering file | 1.9 and 0.9 | No |
| A follower read's first attempt without a coroutine | 1.2 of a follower read's 29.4; 1.7 of its user time | Yes |
| The keys of an `$in` in the owner index instead of the tree of ranges | About 45 µs of user time per command of 15 keys, which costs about 300 | Yes |
| Calls of a command with less than 1 ms of CPU time travel as point work | None on the router: -1.0 with `$in`, 1.3 with batches. All nodes of 8 paced shards under the depot mix: 1%. | No |

I had expected 3 µs from the prefetches alone. The misses left the profile, but the prefetch instructions now have 2% of it, and the rest of the user time is at the first instructions of functions.

A second path for reads, with neither a context nor a dispatcher, would need an estimated 3,500 instructions and save about 4 µs more. It would repeat admission, health and metrics, and a call that it
had to hand over to the general path would be sent twice just when the shard is slow. It was not built.

### The default build stays unoptimized

The package's PGO, LTO and BOLT gain 11% on routers. `make build` would have to compile everything twice and run a cluster, or keep a profile or an ordering file in the repository, which every
change of a hot function outdates. A comparison with an earlier release, built the same way, would not change either.

## A last search

Profiles of both slices and of the dense shape, on a busy host, had no instruction of ours above 0.3 µs per operation. A paced router with TLS spent 26 µs in the kernel, 14 in its own code and 5.5 in TLS.

| Guess | Result |
|---|---|
| Acknowledgements without data are many of the segments | 0.18 per request from a router to a shard, and 0.03 the other way. Half are a timer's, by estimate, so `TCP_QUICKACK` would save about 0.3 µs. Not built. |
| Huge pages for a router's heap, again | Paired in both orders, eight periods: 1 to 4% less, for 15 MB more. Not kept. |
| A member with TLS should encrypt a document from the cache, instead of from a connection's output buffer | Copies take 0.5 µs more than without TLS. Not built. |
| A primary's timers wake it needlessly | Only while it is not paced: at 500 reads/s, 0.9 calls of `timerfd_settime` and 0.3 empty turns per read, as in release 0.2.0 |

Allocations are the requests that jemalloc reports at the exit of each process (`MALLOC_CONF=stats_print:true`), less those of a run without load. They include all threads of two routers and three members, over 12 s.

| | Routers | Members | Goal |
|---|---|---|---|
| A read, at 12,500/s | 0.05 | 0.6 | 8 |
| An update, at 2,500/s | 1.1 | 27.8 | 40 |

Through the Node driver, projections cost 8 to 17% more than in release 0.2.0, in both orders of the binaries, which **misses** the goal that no request becomes slower. No node is paced there. The difference is on the members, half of it in the
kernel, and is spread over the functions that serve any read and its heartbeat. Lists of keys cost 0 to 5% more.
