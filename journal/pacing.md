# Batching that spends the latency budget

## Problem

At the real ratio of routers to shards, a router gets 3,750 requests per second and a shard 12,500. Each request then wakes a router
twice and a primary once or twice, and each wake-up finds cold CPU caches. That cost 157 µs per operation on 12 CPUs, three times the
saturated cost, while the read p99 was 2.7 ms against a target of 10. A fixed pause had been tried and removed, because it
[cut a closed loop's throughput](event_loop.md#decisions) by 60%.

## Method

*The idle guest* has 32 cores and runs 3 shards and 10 routers at 37,500 operations/s. *The small guests* have 8 cores and run 2 shards
and 7 routers at 25,000; their speed drifts by up to half within a minute. So there, a temporary build switched variants every 3 s within
one run, or two or three clusters ran at once on the same CPUs. Builds are those of `make build`.

## The floor

`waybill_floor --routers 10 --connections 1000 --rate 37500 --period-ms P` on the idle guest, one run each. Its loops only pass messages
of fixed sizes, with one exchange with a follower per turn. The total adds RocksDB and syncs.

| Period | CPUs | Routers, µs | Members, µs | Total, µs | System calls | Wake-ups | Context switches |
|---|---|---|---|---|---|---|---|
| None | 12 | 62.3 | 61.2 | 132.5 | 9.5 | 2.08 | 2.23 |
| None | 2 | 30.7 | 21.4 | 59.9 | 9.1 | 1.94 | 2.17 |
| 3 ms | 12 | 20.5 | 4.8 | 33.2 | 3.4 | 0.15 | 0.18 |
| 3 ms | 2 | 19.8 | 4.2 | 32.6 | 3.3 | 0.16 | 0.18 |

So no tuning of an unpaced loop could reach 65 µs. Two CPUs supply 53 µs per operation, of which queueing leaves about 40 usable.
One receive and one send per client request take half of that.

## Which inputs wait

Small guest, 5 CPUs, median of three periods of 2 s. Costs are those of the loops and log threads; equal variants differ by up to 25%.

| Variant | µs per operation | Wake-ups | Read p50 / p99, ms | Write p99, ms |
|---|---|---|---|---|
| Not paced | 132 | 1.45 | 1.9 / 5.5 | 6.9 |
| Every input waits for a tick of 3 ms. Ticks follow the wall clock, members' half a period after routers'. | 79 | 0.38 | 9.1 / 14.1 | 18.0 |
| The same with unrelated phases | 79 | 0.38 | 9.0 / 12.4 | 15.6 |
| That, with 2 ms | 80 | 0.45 | 6.0 / 9.2 | 16.1 |
| That, with 1.5 ms on routers and 3 ms on members | 96 | 0.62 | 4.5 / 6.8 | 9.2 |
| Replies wake a router at once; aligned ticks of 3 ms | 81 | 0.53 | 5.2 / 7.9 | 14.6 |
| The same with 4 ms | 83 | 0.47 | 6.7 / 10.5 | 19.7 |
| **Replies at once; 3 ms, unrelated phases** | 72 | 0.59 | 4.1 / 6.7 | 14.7 |

I expected aligned ticks to win, since on paper a read then takes one and a half periods. But a round that misses its tick costs a whole
period, and most did. Alignment also makes all routers ready at once on the same CPUs. The choice needs no clock that hosts share.

On the idle guest with 12 CPUs, one run each of 8 s, pacing by itself gave:

| | µs per operation | Routers | Primaries | Followers | Log threads | Wake-ups | Read / write p99, ms |
|---|---|---|---|---|---|---|---|
| `pacing_period_ms=0` | 157 | 79.8 | 48.7 | 12.9 | 13.9 | 1.75 | 2.7 / 3.4 |
| Default, with a commit every three ticks | 82 | 45.8 | 23.0 | 7.2 | 4.2 | 0.60 | 7.2 / 14.5 |

Writes had 10 ms to spare, so a commit now covers four ticks. That was not measured by itself; it removes a quarter of the batches.

## When to pace

The rate cannot tell: a lone client also sends 3,750 requests per second.

| Signal | Outcome |
|---|---|
| Waits for a CPU | Not built. It would save nothing on a host with spare CPUs. |
| Whether the rate falls when pacing starts | Not built. A pool that spans routers moves its load away from the first router that paces. |
| The time from a reply to the next request | A pool that reuses its last free connection looks like a closed loop: 73% to 95% of its requests were immediate. |
| **The length of a connection's run of immediate requests** | In the open loop, under 0.2% of the requests ended a run of 64. A lone client's all did. |

A run first ended at any pause of the client, so a closed loop on a busy host stayed paced. Once it has reached 64, a pause now halves it.

The first version had a fixed period. At 12,500 requests per second and router, it raised the read p99 from 3.0 to 8.8 ms, which left
other work no budget. With at most 16 requests per tick it is 4.3 ms against 3.6 unpaced, for 89 µs against 114 (one run each).

For a while members were never paced, because their HTTP port counted as a client.
`tests/cluster/pacing.test.js` now checks both roles.

## A busy primary stayed unpaced

On [separate machines](multi_host.md#a-primary-never-recovered-from-one-backlog), two rules turned one backlog into a permanent state.

| Rule | Effect | Change |
|---|---|---|
| A loop above 70% of a CPU is busy | A primary used about 55% paced and 70 to 100% unpaced, so it never returned. Its busy replies also ended every router's pacing, and so every shard's. | Only bulk work makes a loop busy. |
| A request that exceeds a quantum becomes bulk work | A preemption or a cache miss sufficed: 1,500 of 12,500 requests per second. They needed about a third of the loop, where bulk work gets a fifth, so they waited up to 2.5 s. Their bulk time made the loop busy too. | A shard's read or write of one key is never demoted. |

Afterwards a primary demoted less than one request per second, and stayed paced. The two changes were measured only together.
A higher threshold for all requests was not built, because it would also keep batches and short `$in` lists in the point class.

## Further steps that gained too little

Clusters at the same time on a small guest, one to four pairs each.

| Change | Gain by itself | Cost |
|---|---|---|
| One round sends every reply: committed writes wait for the next read confirmation | None: +2.3%, +2.3%, -0.4%, -2.4% | Write p99 +1.5 to 2.5 ms |
| A router reads replies only three times per tick; 3 shards | 2.6% | Read p50 +0.5 ms |
| The same with 6 shards | 2.9% and 3.8%; 9% of a router's time | Read p50 +0.5 ms |

The last should gain more with 60 shards, which I could not measure. A read's heartbeat already leaves in the turn that releases a batch.
It remains a message of its own, because a pull [waits for the follower's sync](leases.md#without-leases).

[shared_cpus.md](shared_cpus.md), [io_uring.md](io_uring.md) and [tls_records.md](tls_records.md) have the other options.

## Other periods

One cluster on a quiet 32-core guest read its periods from a file, and ran each variant for 5 s. The hypervisor withheld up to 2.3 CPUs in the runs marked with an asterisk.

A member's tick that is shorter than its router's lets nearly every reply catch the router's next tick, so I expected longer router ticks without more latency, and 5 µs less.

| Router's tick, member's tick, ms | Router slice: µs; read p50 / p99, ms | Shard slice: primaries and followers, µs; read p50 / p99, ms |
|---|---|---|
| **2, 3** | 48.8\*, 43.6; 4.7 / 7.0 | 38.1\*, 42.0\*; 5.2 / 9.2 |
| 2.5, 1.7 | 42.4; 4.5 / 8.4 | 46.3\*; 4.7 / 8.6 |
| 2.8, 2 | 42.0; 5.0 / 7.7 | 40.4; 4.8 / 8.7 |
| 3, 2.2 | 42.0; 5.3 / 7.9 | 41.3\*; 5.2 / 9.6 |

The latency behaved as expected, but routers gained only 1.6 µs, and members may lose as much. The periods stay.

| 3 shards and 6 routers at 187,500/s: router's tick, member's tick, commit interval, ms | All nodes, µs | Routers | Read p50 / p99, ms |
|---|---|---|---|
| 0.5, 0.5, 1.8, as 16 requests per tick gave | 54.0\*, 62.7\* | 29.5, 29.9 | Overloaded in both |
| 0.5, 0.5, 8 | 54.9\* | 28.8 | 5.0 / 59 |
| 1, 1, 8 | 56.3\*, 51.4 | 29.5, 24.7 | 10.5 / 68, and 4.4 / 8.2 |
| 1.5, 1.5, 10.5 | 50.6 | 26.9 | 7.4 / 110 |
| 2, 1.3, 10.5 | 48.5 | 25.8 | 7.0 / 25 |

Six routers at 30 µs are saturated at this rate. Only ticks of 1 ms met the targets, once, so a router's tick is now at least a third of the period. The commit interval made no visible difference, and still follows the tick.

With the routers' pacing forced, since 200 routers with 375 requests/s each are not paced, one shard served 75,000 operations/s with a read p99 of 8.7 ms and a write p99 of 14.1, and one key 150,000 reads/s with 7.7 ms. Both had the default periods.
So the [earlier misses](io_threads.md#results) were due to the pings. Twice the commit interval saved 1.7 µs of 34.5, and raised the read p99 to 10.9 ms.

## Data beyond the cache

The first run of the shard slice with TLS and data of four times the memory took 133 µs per operation: primaries' loops 42.9, I/O threads 26.9, followers 19.9 and other threads 43.3. At the design rate no I/O thread should run, and cached followers take 8.
By reading, there were two causes.

| Cause | Change |
|---|---|
| A mean disk wait above 1.5 ms ended a member's ticks, and those of its I/O threads. Every request then woke the loop, which became busy. | A tick is at least a third of the period. A read on a slow disk waits up to 1 ms longer. |
| A read started its quorum exchange after the disk wait, so each batch of misses had an exchange of its own. | It shares the exchange of the tick in which it arrived. Every applied state is committed, so one that is read after the confirmation was current at some time during the request too. |

One shard served 12,500 operations/s to 11 routers on a busy host, with TLS and about 5,000 disk waits a second. Each row is one run of 9 s. The CPU times varied by more than any difference, so only the counts mean something.

| Context switches per second | The primary's loop | Both followers' loops | Mean disk wait, ms |
|---|---|---|---|
| Before | 3,275 | 2,108 | 7.6 |
| With the shortest tick | 2,920 | 1,997 | 2.0 |
| With both changes | 2,272 | 1,432 | 1.7 |

Ending the I/O threads by an estimate of the loop's load without them, the loop's time plus half of theirs, was not built. The measured factor is between 0.3 and 0.8, so connections would move back and forth near the limit.

I expected the two changes to end the I/O threads, and was **wrong**. On another quiet guest the slice then took 122 µs: loops 38.5, I/O threads 26.4, followers 15.8 and other threads 41.2. The loop and the threads together use 81% of a CPU, which is above the limit
below which the threads end. Whether the loop alone would stay below it was not measured; `--variant io_thread_count=0` would show that. The threads are the largest known avoidable cost of this case.
