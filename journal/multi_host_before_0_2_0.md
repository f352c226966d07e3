# Separate machines before release 0.2.0

Measurements on virtual machines at the design peak's load per node, 12,500 operations/s per shard. This page covers up to 15
shards and 50 routers, a quarter of the design peak, before release 0.2.0. That release also [ran at the full size](where_the_time_goes.md) for 40 s, and missed the latency targets. No run had a wrong answer or a lost write.

| Target | At 15 shards | Met |
|---|---|---|
| The peak for 10 minutes without a failed request | 187,493 of 187,500 operations/s, and none failed | Yes |
| No election without a fault | 1, of a primary that was 1.9 s behind | No |
| Read p99 at most an echo's plus 10 ms; write p99 twice the echo's plus 25 ms | 172 and 176 ms, where 41 and 86 are allowed | No |
| 60 server cores at 60 shards | 36.8, which **extrapolates** to 147 | No |
| A primary's failure stalls its shard for at most 500 ms plus the echo's p99 | In 14 of 18 failures; 0.9 to 1.5 s when it is cut from the routers only | No |
| Losing a third of the machines costs at most 1 s | 0.6 s with 3 primaries, 1.2 s with 12 | No |
| A throttled link, a rebuild or a backup moves the p99 by at most a fifth | Within the range of the periods without them | Not resolvable |
| The same for `mongorestore` | Its shard stalled for 5.7 s, and routers refused 3,533 requests | No |

Most misses have one cause: on these machines, a primary's event loop has [almost no spare capacity](#limits) at this load.

These figures are of a development build without two later changes: the faster hand-over after a cut from the routers, and the smaller bulk share
of an overloaded member. **A second steady run, with those changes and 3 cores on every machine, fell behind.** It completed 140,005 operations/s,
and 584,155 requests failed. Its hosts withheld about 30% of two primaries' machines; [the cause](multi_host.md#a-run-at-15-shards-that-fell-behind)
is not established. On one host, a backlog [did not lower the capacity](bugs/backlog_after_pause.md).

## Method

| Per 3 shards | |
|---|---|
| Machines | 9 for shard members, 4 for routers and 2 for load generators: KVM guests with 3 or 4 AMD EPYC cores. Three also run the config service, and one more machine runs the tools. |
| Routers | 10. A machine's routers are pinned to one core. |
| Data | 2,500 ranges. Each shard starts with 0.3 GB of shipments and gains 0.6 GB in ten minutes. That exceeds a member's cache of 128 MiB, but not its machine's memory. |
| Load | 37,500 operations/s of the [`main` mix](../docs/bench.md#workload) in an open loop, on 4,000 connections, with every answer checked |

The binary is that of `make build`. TLS, authentication and the balancer are on. In the steady run, a range moves every 5 s. Server
cores count only Waybill's processes.

All traffic passes through user-space tunnels, which use more than a core of a primary's machine. The hosts withhold up to a third of a
machine's CPU time, and their speeds differ by up to a factor of two. So latency is compared with `benchmarks/echo.js`, which sends 1 KiB from each
generator through a router's machine to a member's machine and back, during the same run.

Run each command on every machine, and wait for all before the next. The header of `multi_host.sh` lists its environment, which sets the size.

```sh
export ROUTER_CPUS=1 NODE_FLAGS="--set cache_bytes=128MiB --set log_window_bytes=256MiB"
benchmarks/multi_host.sh start
benchmarks/multi_host.sh setup
benchmarks/multi_host.sh load
# START is one Unix time for all machines, 45 s or more ahead.
MOVE_INTERVAL_MS=5000 benchmarks/multi_host.sh run steady $START benchmarks/multi_host/steady.txt
```

The schedules `failovers.txt` and `neighbours.txt` beside it inject their own faults, as root. With `power_losses.txt`, cut the power
yourself. Then copy each machine's `LOG_DIRECTORY` into one directory:

```sh
benchmarks/multi_host/summarize.js results steady --timeline
benchmarks/multi_host/time_account.js results steady    # what each role's hosts and loops were doing
```

## Steady load

One run of 600 s per size. Ranges in brackets are those of the p99 of single seconds.

| | 3 shards | 15 shards | 60 shards, extrapolated |
|---|---|---|---|
| Completed operations/s | 37,503 | 187,493 | 750,000 |
| Server cores | 6.6 | 36.8 | 147 or more |
| CPU per operation | 176 µs | 196 µs | 196 µs or more |
| Of that: routers / primaries / followers | 49 / 65 / 62 µs | 64 / 70 / 63 µs | |
| Echo p50 / p99 | 6.4 / 23 ms | 7.2 / 31 ms (20-91) | |
| Read p50 / p99 | 18 / 97 ms (32-303) | 23 / 172 ms (43-1,507) | |
| Write p50 / p99 | 26 / 106 ms | 30 / 176 ms (50-1,458) | |
| Longest request | 0.35 s | 2.3 s | |
| Requests to a moving range, p50 / longest | 16 / 61 ms | 27 / 307 ms | |
| Elections | 0 | 1 | |
| Failed requests | 0 | 0 | |

The extrapolation multiplies 15 shards by four. It is a lower bound, because fewer requests share a message as routers and shards
increase. Latency cannot be extrapolated.

## Failovers

Cells are the longest request to the affected shards, in ms, for each fault. No request failed.

| A primary | 3 shards | 15 shards | 15 shards, after the repair |
|---|---|---|---|
| Is killed | 124 | 191, 194, 277 | 91-260 |
| Is paused for 3 s | 302 | 386, 391, 410 | 152-635 |
| Is cut off for 6 s | 335 | 356, 484, 524 | 92-250 |
| Is cut from the routers only | 768 | 918, 926, 1,510 | 152-751 |
| Has a frozen file system for 6 s | 61 | 132, 136, 140 | 150-302 |
| Loses power, at 90% of the load | | 381, 413, 603 | 129-486 |
| Is among a third of the member machines, cut off for 10 s | 411 | 583, 1,192 | 642-854 |

At 3 shards, no request to another shard took more than 156 ms. At 15, some took up to 1.9 s, as they do without a fault, so that run
cannot show that a stall stays within its shard.

## Other work

Cells are the cluster's read p99 in ms, during one period of 15 or 20 s each. The write p99 was at most 9 ms higher.

| | 3 shards | 15 shards |
|---|---|---|
| Nothing, five periods | 27-39 | 51-80 |
| A follower's link is limited to 8 Mbit/s, each follower in turn | 25, 34 | 54, 57 |
| A follower rebuilds: 374 MB in 10 s, and 760 MB in 29 s | 33 | 75 |
| The first 20 s of a backup | 38 | 71 |
| `mongorestore` into an unsharded collection, with 4 workers | 186 | 1,163 |

## Limits

- **A primary needs a faster or less contended core than these.** One that was sampled ran for 67 to 79% of each second, and waited for a
  CPU for 15 to 28%. Any further work then queues requests: all 223 [stalls](../docs/monitoring.md#stalls) of members in the steady run at 15 shards
  were mainly `point_queue`. That includes a follower that catches up after a partition.
- **Bulk work still delays a saturated primary**, although its [share](../docs/architecture.md#classes) shrinks. Run `mongorestore` outside the peak, or on
  a shard with spare capacity.
- **These runs had no [admission control](../docs/overload.md).** One slow shard could fill the clients' connection pools, and so delay the requests for other shards.
