# Performance before release b21c06d

These figures are of commit 728e514, unless a section names another. That code served primary reads under a lease, and had no work
classes, change records, pacing or leveled compaction. It did 30 times (25-33) MongoDB's operations per core, at 1.26 times (1.23-1.33)
the floor. [release_measurements.md](release_measurements.md#one-host) has single rounds and profiles.

## Method

[`benchmarks/compare.js`](../docs/bench.md#comparing-systems) runs each system in turn on a 32-core AMD EPYC KVM guest with one virtio
disk: 3 shards of 3 members, 3 config members and 2 routers on 12 cores, and the generator on 4 others. The data is 500,000
shipments of 2 KB in 240 ranges, all cached at the start. Traffic is 80% reads, 16% updates and 4% inserts with Zipf 0.99, on 256
connections, while a range moves every 5 s. Every write is synced on a majority, and every answer is checked. The binary is the
package's, with profile-guided optimization and code layout; `--systems plain` measures that of `make build`. Settings are the
defaults but for a cache of 3 GiB.

Figures are the median (range) of three alternating runs, each with another seed. No run had an error or a violation. Guests
differ by up to a third from one another, so compare only figures within a table. MongoDB reports 8.0 as about a third faster than
7.0, and its many threads suffer more than an event loop on this host, where waking a core is expensive.

## The main job

```sh
benchmarks/compare.js --systems waybill --workloads latency --load-shares 0.7 --duration 180
benchmarks/compare.js --systems mongodb --skip-floor --duration 180
```

The runs are long enough for each member's first compaction, which a run of under a minute defers. Each row's worst figures are
from a round in which the host withheld CPU time.

| System | Operations/s | CPU µs per operation | Read p99 ms | Write p99 ms |
|---|---|---|---|---|
| Waybill | 123,000 (105,000-128,000) | 35.1 (34.8-41.4) | 3.14 (3.1-4.1) | 5.5 (5.44-9.98) |
| MongoDB 7.0.34 | 10,700 (9,430-10,700) | 1,040 (1,040-1,130) | 48.1 (47.6-56.8) | 133 (131-158) |

The loop is closed, so the latencies are mostly queueing. Waybill's two routers are saturated while it uses under 5 of the 12
cores.

### At 70% of the peak

Each run continues with an open loop of 180 s, and latency runs from a request's scheduled time. Two runs met all four targets.
The third, in which the host withheld CPU time, **missed** them.

| | Operations/s | Read p99 ms | Write p99 ms | Read p99.9 ms | Write p99.9 ms |
|---|---|---|---|---|---|
| Target | | 2 | 5 | 10 | 25 |
| Waybill | 86,400 (73,300-89,700) | 1.74 (1.54-17.4) | 3.9 (3.81-21.5) | 3.94 (2.3-32.3) | 7.1 (6.72-36.9) |

### TLS and authentication

```sh
benchmarks/compare.js --systems waybill,secure --skip-floor --warmup 2 --duration 10
```

| Waybill | Operations/s | CPU µs per operation |
|---|---|---|
| Without either; these runs are too short for a compaction | 132,000 (92,900-147,000) | 32 (29-43.9) |
| With TLS on every port, and SCRAM | 95,900 (70,000-99,100) | 43 (42.2-60.6) |

TLS costs 32% to 48% more CPU per operation, because each message is encrypted on both hops.

### More routers

Throughput grows with the routers. On commit 3f56aa9, `--routers 5 --connections 640 --generator-cpus 12-19` gave 241,000
operations/s (217,000-241,000), at the same CPU per operation as two routers.

## Roofline

The [floor](../docs/bench.md#comparing-systems) is what the kernel and RocksDB alone take for the same traffic, measured before each of
Waybill's runs.

| Part | Floor, µs | Share of one operation's floor, µs |
|---|---|---|
| Router: one receive and one send per client request | 11.8 (10.7-15) | 11.8 |
| Shard: batched receives and sends | 1.9 (1.6-2.2) | 1.9 |
| Primary's storage | 3.8 (3.7-3.9) | 3.8 |
| A follower's update; two per write | 20.4 (19.7-25.4) | 8.2 |
| A sync; three per 16 writes | 61 (57.3-67.1) | 2.3 |
| **Total** | | **27.7 (26.4-33.7)** |

The floor takes seconds to measure, so it varies more with the host's load than a run of three minutes does. Forty times MongoDB
would be 26 µs, which is just below the floor.

## Latency against throughput

```sh
benchmarks/compare.js --systems waybill,mongodb --workloads latency --skip-floor --warmup 1 --duration 5
```

![Median p99 latency of reads and writes against throughput, for Waybill and MongoDB](latency.svg)

The loop is open, at shares of each system's own peak. These runs are of commit 3f56aa9, and too short for a compaction.

| System | Load | Operations/s | CPU µs per operation | Read p99 ms | Write p99 ms | Read p99.9 ms | Write p99.9 ms |
|---|---|---|---|---|---|---|---|
| Waybill | 10% | 12,200 (10,600-12,400) | 174 (170-182) | 0.631 (0.615-0.647) | 2.69 (2.69-2.72) | 0.911 (0.871-1.84) | 3.52 (3.33-4.54) |
| Waybill | 30% | 37,000 (31,600-37,200) | 96.7 (93.5-104) | 0.671 (0.671-0.727) | 2.91 (2.78-2.98) | 1.04 (1.01-1.09) | 3.55 (3.49-4.61) |
| Waybill | 50% | 61,500 (52,600-62,200) | 68.5 (67.3-75) | 1.09 (1.07-1.2) | 3.42 (3.3-3.71) | 1.76 (1.38-4.03) | 5.5 (3.87-6.46) |
| Waybill | 70% | 86,100 (73,700-86,900) | 51.4 (50.4-56) | 1.95 (1.12-2.11) | 4.1 (3.2-4.35) | 2.59 (1.46-3.33) | 5.18 (3.68-5.7) |
| Waybill | 90% | 110,000 (94,500-113,000) | 41.2 (40.1-45.5) | 66.6 (2.08-88.1) | 67.6 (4.03-90.1) | 72.7 (3.94-93.2) | 74.8 (5.63-94.2) |
| MongoDB | 10% | 1,010 (620-1,070) | 3,140 (3,000-4,770) | 3.55 (2.46-5.57) | 13.4 (10.9-20.2) | 14.3 (8.83-17.9) | 35.2 (22.3-38.6) |
| MongoDB | 30% | 2,990 (1,840-3,180) | 2,370 (2,330-3,290) | 4.54 (4.42-12.7) | 24.3 (15.9-47.6) | 14.2 (13.3-36.9) | 32.5 (31.7-69.6) |
| MongoDB | 50% | 5,070 (3,080-5,330) | 1,950 (1,880-2,570) | 11.5 (11.1-18.2) | 32.5 (31-227) | 27.9 (22-33.8) | 49.2 (45.6-270) |
| MongoDB | 70% | 7,010 (4,240-7,420) | 1,490 (1,460-1,980) | 50.7 (25.3-139) | 147 (130-295) | 98.3 (43-195) | 236 (188-348) |
| MongoDB | 90% | 9,090 (5,530-9,570) | 1,190 (1,140-1,590) | 40.4 (30.5-133) | 90.1 (74.8-215) | 60.9 (53.2-166) | 141 (100-254) |

Below saturation an operation costs more, because fewer requests share each wake-up and each sync.
