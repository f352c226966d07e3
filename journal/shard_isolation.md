# One stalled shard and the clients' connection pools

## Problem

A driver has a bounded pool per router, 100 connections by default, and one request in flight on each. A router kept a request
for an unavailable or overloaded shard for up to 10 s. That shard's requests therefore came to hold the whole pool, and requests
for healthy shards waited inside the driver, where the router cannot see them. At 60 shards, one overloaded shard twice slowed
all 59 others for a minute.

Only a reply frees a connection, so isolation means errors for the stalled shard's requests. A driver retries once, or twice
with backoff after an overload error, so an ordinary failover must cause none.

## Options

| Option | Result |
|---|---|
| A fixed limit on requests in flight per shard | Not built. The router does not know the pools' sizes. A limit below 100 refuses in every failover, and on a healthy shard with 256 clients; a limit above it protects no default pool. |
| Queue the excess inside the router | Not built. A queued request still holds its connection. |
| A shorter `request_timeout_ms` | Not built. At 200 requests/s for the shard, even 2 s fills the pool, and keeps it full. It also fails a lone client that could have waited. |
| Refuse while the oldest request is older than 2 s | Not built. One fenced range or slow scan would refuse the shard's other keys. |
| A limit of 32 that applies only after 2 s without a timely answer | Chosen |

"Timely" makes one rule cover both cases. A dead shard answers nothing. An overloaded one answers everything late; refusals drain
its queue, and the first timely answer lifts the limit.

- A command keeps its permit while it backs off. Otherwise a shard that refuses connections would seem to have no waiters.
- The 32 waiters may all be for one fenced range, so a probe passes every 250 ms.
- Reads that followers may serve are counted separately, so they continue without a primary.
- If every other shard is stalled too, a refusal helps nobody, and requests wait as before.

## Result

The Node driver with its default pool, one router, three shards, 600 requests/s spread evenly, open loop for 20 s. The fault
lasts for the whole run. Three runs each; latencies are those of the two healthy shards' requests.

| Fault | `shard_stall_timeout_ms` | p50 | Longest | Errors on the faulty shard |
|---|---|---|---|---|
| All three members paused | 0 | 10.9-12.1 s | 19.1 s | 0 of 4,000; all waited for the end |
| All three members paused | 2,000 | 4-11 ms | 2.1-2.2 s | 3,907-3,909 of 4,000 |
| The primary paused | 2,000 | 1-2 ms | 45-73 ms | 0 |

The healthy shards had no error. In two more runs whose CPUs were shared with compilers, the second row's p50 was 1.0 and 2.7 s.

The first 2 s are not protected, by design. Nor is a shard that is slow but answers within 2 s: it holds its request rate times
its latency in connections, so a pool needs that many spare.

## Probes in place of a longer timeout

The rule above had three faults. Timely reads kept the one gate of a shard open while its writes hung. The first 2 s were
unprotected, and the commands that filled the pool in them stayed for 10 s. And a router that reached no shard went on answering
`hello`, so drivers kept choosing it.

| Option | Assessment |
|---|---|
| Separate gates for reads and writes, and 350 ms in place of 2 s | Not enough. Lateness does not show whose fault it is: 100 clients whose requests each take a second would be refused by a healthy shard. |
| Classify requests as point or bulk in the router, by method and size | Not built. A 100-byte `$push` to an 8 MiB array looks like a point write. |
| Shards attach their queue delay to replies | Not built. A shard that sends no replies reports nothing. |
| Ask the shard: a probe that does no work, but waits for the commit of pending writes or for a read confirmation | Chosen. It is sent only after 90 ms without a timely answer. |

- Refusing new commands does not empty a full pool, so a stall also evicts the waiting commands above the limit. An evicted write
  has an unknown outcome, so only writes with a `txnNumber` are evicted.
- A fence fails no probe. The commands behind it are limited by a second count, of those whose calls have been failing for 2 s.
  That replaced the probes by user requests, and other keys of the shard are no longer refused at all.
- A router cannot tell its own isolation from the death of every shard, and in the second case operators need it. So it asks the
  config service whether that reaches the shard.
- First attempt: the retry of a lone command took a new permit, which restarted the gate's timer, so one waiting command never
  made a stall. `IsolatedRouterFailsHelloAndItsCommandsUntilAShardAnswers` found it.
- Second attempt: an isolated router failed its commands with 262. The driver retried on the same router, before its monitor saw
  `hello` fail, and so lost its only retry. Code 91 marks the router as unknown at once.
- Third attempt: the count of overdue commands included timeouts, and a full count shortened the timeout of new requests to 1 ms
  so that they would not queue behind a fence. 64 slow scans that timed out then failed 15,500 point reads, whose quorum confirmation
  had that deadline too. Timeouts no longer count, and a flag skips only the queue.
- Fourth attempt: only an answer within 350 ms counted as progress. With throttled follower links, writes were 0.3 to 1.4 s late but
  kept committing, and the gate failed 1,610 to 21,500 of them where waiting would have succeeded. An answer within 2 s now counts.

## The backlog after a stall is detected

`shard-without-writes` requires the other shard's p99 to be within 10 and 25 ms from 500 ms on. It missed in most runs. On a VM whose 8 cores also run the generator:

| Configuration | Read p99 of each run, ms |
|---|---|
| Defaults | 4.5, 115, 65, 42, 20, 60, 116 |
| `pacing_period_ms=0`, alternating with the last five above | 5.0, 201, 78, 109, 178 |
| Defaults, with the fault timed exactly. The benchmark's polling starts it up to 50 ms late. | 108, 166, 125, 5.6 |
| The same with `shard_stall_timeout_ms=275`, alternating | 193, 186, 131, 27 |
| That again five minutes later, with and without pacing | 5.6, 8.7 and 3.8, 3.9 |

Pacing was the first guess, and wrong. Neither other change made the case reliable, so none was kept. The routers' metrics in the last four runs show the
sequence. The pools are full after 100 ms, and the stall is detected on time. The generator's backlog then drains at only twice the arrival rate,
through the 136 connections that remain. So it ends near twice the timeout less 100 ms, which is 600 ms with the default. Meeting the target
probably needs a timeout near 200 ms. A router cannot yet tell a failover from a stall that early, because followers first answer its question after 200 ms.

That conclusion about pacing was **wrong**: the VM's CPUs hid its effect. A trace of each request showed a service time of 3.3 ms during the drain with pacing,
and 1.5 ms without. The drain is limited by the pool, so its rate is inverse to that time. A run probably passed when the idle period of the full pools
happened to end pacing. These runs are on 8 cores of a shared host, with `chrt -r 1`:

| Change | Stall detected after | Backlog drained after | Result |
|---|---|---|---|
| A read probe precedes the write probe. A primary that answers it is not failing over, so only the probe's 175 ms remain. Probes start on time, not at the next check. | 264 ms | 540 ms in three traces | Missed in 3 of 5 |
| That with `pacing_period_ms=0` | | 350 to 380 ms in two traces | |
| That, and a router stops pacing when a stall fills a gate (chosen) | | Not traced | Met in 13 of 13: read p99 3.4-4.1 ms, write p99 7.3-11.9 ms |

The end of pacing was not measured without the earlier detection. The cost is that a hiccup of all of a shard's disks causes refusals from 262 ms on, not
350 ms, and that the cluster then runs unpaced for at least 400 ms.
