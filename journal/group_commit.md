# Few syncs and few messages per write

## Problem

One shard takes 2,500 writes per second at peak, so writes rarely arrive together. A sync costs about 70 µs of CPU on each
of three members, and every message wakes a thread, against a budget of about 45 µs per operation.

## Batching

Counts from a simulated replica set: 25,000 Poisson arrivals at 2,500 per second, syncs of 150 to 300 µs, one-way latency of
50 to 250 µs. Each row adds one change to the row above.

| Variant | Syncs per write | Messages per write | p50 | p99 |
|---|---|---|---|---|
| Sync whatever has arrived | 2.41 | 3.22 | 0.93 ms | 1.33 ms |
| Batches 1.5 ms apart while writers overlap | 0.80 | 1.06 | 1.58 ms | 2.41 ms |
| **The slower follower gets a batch every 20 ms** | 0.55 | 0.57 | 1.63 ms | 2.50 ms |
| Batches 3 ms apart | 0.29 | 0.31 | 2.37 ms | 3.93 ms |

A pull is both the acknowledgement of one batch and the request for another, so a batch costs two messages per follower.
Deferring a follower makes a commit wait for two particular disks. At first, a batch that was uncommitted after one
interval went to both followers, and deferral stopped for 200 batches.

## On real processes

`benchmarks/replication.js --duration 3`: one shard, 12,500 operations/s open loop, median (range) of 3 alternating runs.
Each row differs from the default by what it names. The 32-core host was shared, with a load average of 25 to 50.

| Variant | Members' CPU, µs per operation | Syncs per write | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| **Default** | 56.7 (44.5-58.8) | 0.65 (0.58-0.66) | 2.8 (2.8-5.6) | 5.1 (4.1-29) |
| No batching delay, no deferral | 54.3 (51.3-87.7) | 0.77 (0.71-1.39) | 6.6 (2.6-7.8) | 29 (4.2-39) |
| No deferral | 61.2 (55.8-64.6) | 0.74 (0.70-0.74) | 2.8 (2.8-3.0) | 9.1 (6.8-15) |
| Batches 3 ms apart | 44.0 (36.8-46.7) | 0.35 (0.30-0.39) | 3.9 (3.6-4.4) | 6.5 (5.5-11) |
| Write and `fdatasync`, prewritten | 57.0 (55.7-58.2) | 0.65 (0.65-0.66) | 2.8 (2.6-2.9) | 13 (4.0-17) |
| Direct I/O, growing files | 71.8 (58.3-80.1) | 0.70 (0.69-0.71) | 2.9 (2.9-3.3) | 6.6 (6.0-29) |
| Write and `fdatasync`, growing files | 84.6 (63.8-86.0) | 0.71 (0.70-0.71) | 3.1 (2.9-3.4) | 5.8 (4.5-9.9) |

- Prewritten segments save 15 to 28 µs per operation. Direct I/O saves nothing measurable beyond that. It stays on
  because it keeps a gibibyte of log per member out of the page cache.
- Deferral saved 12% of the syncs here, not the simulation's 31%. On a busy host, commits often take longer than one
  interval, which suspends it.
- The first two rows overlap in CPU: a starved process batches by itself. Two earlier rounds at load averages of 60 to 100
  had median write latencies of 6 to 150 ms and separated no variant from another. This comparison deserves a quiet host.
- 3 ms saves about a fifth of the members' CPU, but its p99 missed 5 ms in every run, so 1.5 ms is the default. Where 25 ms
  is the limit, set `group_commit_interval_ms=3`.

## Deferral that never happened

At saturation, all three members of a shard synced about 700 times per second, so nothing was deferred. One late batch in
200 suspends deferral for good, and with a round trip of 2 ms every batch is late. A batch costs each member about 235 µs
of CPU in syncs and wake-ups, a quarter of all server CPU at 100,000 operations per second.

Now a batch is late after twice the median commit latency, and only that batch goes to both followers. A slow follower
needs no suspension, because the other one acknowledges first and takes its role. A slow disk on the primary needs both
followers for every batch, so nothing is deferred while the primary's own sync is late. The followers together then synced
1.14 times as often as the primary, instead of twice. Three alternating runs with 4 routers on a shared host gave 51.1 µs per
operation (47.9-52.2) against 53.8 (50.1-54.9).

## The interval on an idle host

Commit `1d22352`, 3 shards and 2 routers on 12 cores, three alternating runs each:

| Interval | Saturated, µs per operation | Write p99 at 70% of that, ms |
|---|---|---|
| **1.5 ms** | 37.0, 35.8, 39.3 | 5.6, 4.5, 4.5 |
| 2.5 ms | 37.0, 35.2, 35.5 | 4.9, 6.2, 6.9 |
| 4 ms | 34.9, 34.7, 35.4 | 7.7, 6.7, 7.3 |

I expected 12% from doubling the interval. With deferral working it is about 5%, so the default stays within the 5 ms target.
With 4 routers the default gave 153,000 to 166,000 operations/s instead of 114,000 to 125,000, at 45 to 48 µs.

## Deferral on a paced primary

A paced primary's batches are 12 ms apart, so an interval of 20 ms deferred only every second one. The deferred follower now gets every fourth.
`group_commit_entries` no longer ends a paced batch either: its writers do not wait for each other, so an earlier batch gains no throughput. In
`GroupCommitTest`, at 10,000 writes per second, the members synced 336 times a second with that limit, 243 times with the short deferral, and
fewer than 223 with neither.

The deferral alone was measured with two clusters side by side on a shared host, at 2,500 writes and 2,500 reads per second, three times. The followers' loops took 16.8 to 17.2 µs per
operation against 17.6 to 18.1, and the write p99 was the same. That saves about 0.5 µs per operation at the design rate. I had expected twice
that, but the log threads gained almost nothing, presumably because their time follows the bytes. The price is that a read from the deferred follower outside a
causal session can be 48 ms behind instead of 24.
