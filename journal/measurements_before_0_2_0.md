# Measurements before release 0.2.0

The results that the manual held up to release 0.2.0, with their methods and missed goals. They predate value files, admission control and the rewritten request paths.
"This release" means commit 69cc460 or a development build near it, and "the previous release" means b21c06d. [Stalls](stalls_before_0_2_0.md) and
[separate machines](multi_host_before_0_2_0.md) have their own files.

The main measure is the fewest CPUs on which a cluster serves the main job with a read p99 of at most 10 ms and a write p99 of at most
25 ms. 3 shards and 10 routers need 4 or 5 CPUs for 37,500 operations/s, as many as the previous release, so the goal of 2 CPUs is
**missed**. On a slower host they miss the targets on 6.

## Method

The main job is 80% reads, 16% updates and 4% inserts with Zipf 0.99, on 500,000 cached shipments of 2 KB, while a range moves every 5 s.
Every write is synced on a majority, a quorum confirms every read, and every answer is checked. Shards have 3 members. Unless a section
says otherwise, settings are the defaults and the binary is that of `make build`, without the package's profile-guided optimization.

All nodes and the generator share one AMD EPYC KVM guest and its disk. The *large host* has 32 cores. The *small host* has 8, and its speed
drifts by up to half. Figures are the median (range) of three runs. [The journal](fewest_cpus.md) has single runs, profiles and
the comparison with earlier releases.

## The fewest CPUs that meet the targets

```sh
benchmarks/fewest_cpus.js --cpu-counts 3,4,5,6,12 --every-count
benchmarks/fewest_cpus.js --shards 6 --routers 20 --rate 75000 --secure --generator-threads 8 --cpu-counts 12 --duration 20
```

The loop is open, and latency runs from a request's scheduled time. [Benchmarking](../docs/bench.md#scripts) describes the command.

| Cluster and rate | CPUs | Host | Run, s | Runs within the targets | Read p99, ms | Write p99, ms | CPU µs per operation |
|---|---|---|---|---|---|---|---|
| 3 shards, 10 routers, 37,500/s | 3 | Large | 6 | 0 of 3 | 13.6 (10.2-15.7) | 22.5 (20.2-24.3) | 65.6 (61.3-68.2) |
| | **4** | Large | 180 | **2 of 3** | 9.9 (8.0-18.7) | 19.7 (18.2-28.2) | 72.5 (70.4-77.5) |
| | 5 | Large | 180 | 1 of 1, after the miss on 4 | 7.5 | 17.7 | 80.0 |
| | 12 | Large | 177-180 | 3 of 3 | 7.1 (7.1-7.2) | 17.4 (17.4-17.7) | 81.4 (80.1-81.5) |
| | 6 | Small | 180 | 0 of 3 | 27 (23-27) | 35 (33-36) | 114 (110-116) |
| 6 shards, 20 routers, 75,000/s, TLS | 12 | Large | 20 | 1 of 3 | 12.9 (8.6-18.2) | 21.0 (17.9-22.5) | 123 (117-124) |

Runs of under a minute omit most compactions. This page's runs used development builds, which stopped pacing a loop above 70% of a CPU.

The goals are 2 CPUs for the first cluster, 65 µs per operation for it on 12, and 5 CPUs for the second. All three are **missed**. On 2 CPUs
of the small host the first cluster serves 17,400 operations/s (16,600-20,500), and on 5 the second serves 39,200 (37,000-42,500).

[Pacing](../docs/architecture.md#pacing) spends up to 6 ms of a read's latency to save CPU time. The wait for a CPU uses the rest once the CPUs are
about two thirds busy, so size hosts below that.

### TLS and authentication

The second cluster uses TLS on every port, and SCRAM. An operation costs half more there than in the first; that includes the smaller
batches of a router that calls twice as many shards. In one profile, [TLS took 16%](tls_records.md) of the CPU time.

## The cost of the fixes since commit 69cc460

```sh
benchmarks/fewest_cpus.js --cpu-counts 12 --rounds 1 --duration 40 --set cache_bytes=2GiB
```

The two commits ran alternately on the large host. The main job shows no cost beyond the variation between runs.
No run had an error. This page's other figures precede the fixes.

| Commit | CPU µs per operation | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 69cc460 | 76.0, 75.9, 73.0 | 7.0, 7.0, 7.0 | 17.4, 17.4, 17.2 |
| 00ac697 | 78.2, 70.8, 76.8 | 7.1, 6.9, 7.0 | 17.4, 16.9, 17.4 |

## A lone client

`benchmarks/fewest_cpus.js` ends with one connection in a closed loop for 3 s, which is never paced. On the large host its median read takes
287 µs (275-347) and its median write 839 µs (799-1,020). The read includes one round trip from the primary to a follower.

## Saturated routers

```sh
benchmarks/compare.js --systems plain --skip-floor --warmup 2 --duration 8
```

256 connections run a closed loop through 2 routers to 3 shards, on 12 CPUs of the large host and with a cache of 3 GiB per member.

| Operations/s | CPU µs per operation | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 95,600 (88,200-102,000) | 49.0 (46.0-53.5) | 4.2 (4.0-4.5) | 5.7 (5.1-5.8) |

That is 31% (27-40) **more** CPU time than the previous release, which served reads under a lease. MongoDB 7.0.34 took 1,040 µs
(1,040-1,130) in runs of 180 s on another such host. That is about 21 times as much, which **misses** the goal of 40 times. MongoDB reports 8.0
as about a third faster than 7.0, and its many threads suffer more than an event loop on these hosts, where waking a core is expensive.

## Roofline

The [floor](../docs/bench.md#comparing-systems) is what the kernel and RocksDB alone take for the traffic of 3 shards and 10 routers at 37,500
operations/s. Figures are per operation, on 12 CPUs of a large host; the floor's are of one run.

| | CPU µs | Of that, routers | Wake-ups | Context switches |
|---|---|---|---|---|
| Floor without pacing | 133 | 62 | 2.08 | 2.23 |
| Floor with ticks of 3 ms | 33 | 21 | 0.15 | 0.18 |
| Waybill | 81 | 43 | 0.58 | 0.69 |

Primaries take 22 µs of the rest, followers 7, log threads 3 and other threads 6.

## Batches, scans and large documents

Every workload in this table **misses** its goal: 20 times MongoDB's requests per core or at most 1.3 times the
[floor](../docs/bench.md#comparing-systems) for the first three, and 30 times MongoDB for the others.

Each figure is CPU µs per request from **one run** of 5 s on an 8-core AMD EPYC guest, with the servers on 6 cores. Waybill ran under
`perf`, in a development build that precedes this release. The guest's speed varied by a factor of two within an hour, and Waybill's
inserts and mixed batches ran 20 minutes after the other runs, so the ratios are rough. This command runs the same workloads:

```sh
benchmarks/compare.js --systems plain,mongodb --workloads wide --documents 50000 --ranges 48 --cache-gib 1 \
  --warmup 2 --duration 5 --move-interval-ms 2000
```

| Workload | Waybill | MongoDB 7.0.34 | Floor | MongoDB / Waybill | Waybill / floor |
|---|---|---|---|---|---|
| `batched_inserts` | 3,220 | 25,000 | 691 | 7.8 | 4.7 |
| `range_scans` | 427 | 1,270 | 133 | 3.0 | 3.2 |
| `large_documents` | 145 | 1,250 | 44.9 | 8.6 | 3.2 |
| `ordered_updates` | 2,450 | 58,300 | 844 | 24 | 2.9 |
| `ordered_updates_increasing` | 1,210 | 17,700 | | 15 | |
| `ordered_updates_other_key` | 2,300 | 63,200 | | 28 | |
| `mixed_batches` | 201 | 2,500 | 73.9 | 12 | 2.7 |
| `mixed_batches_increasing` | 312 | 2,650 | | 8.5 | |
| `mixed_batches_other_key` | 446 | 5,370 | | 12 | |

[The journal](large_messages.md#against-measured-floors) has the profiles, the slower runs and the designs that were tried.

## Other workloads

This table is of an earlier release, which served reads under a lease. Expect lower ratios today.

```sh
benchmarks/compare.js --systems waybill,mongodb --workloads wide --skip-floor --documents 50000 --ranges 48 \
  --warmup 1 --duration 4 --move-interval-ms 2000 --many-connections 7900
```

The guest's other 16 cores and its disk were busy with other work. The runs are too short to include most write-backs and any
compaction. A batch has 30 statements and a range scan 100 documents. Half of the requests of `batched_deletes` are inserts.

| Workload | Waybill, CPU µs per request | MongoDB, CPU µs per request | Ratio |
|---|---|---|---|
| `batched_inserts` | 2,230 (2,030-2,230) | 16,400 (16,000-16,400) | 7.4x |
| `range_scans` | 273 (259-273) | 2,500 (2,200-2,500) | 9.2x |
| `large_documents` | 107 (106-108) | 1,690 (1,690-1,880) | 15.8x |
| `batched_updates` | 997 (912-1,160) | 24,200 (23,300-26,300) | 24.2x |
| `batched_deletes` | 779 (757-855) | 19,100 (18,000-19,200) | 24.5x |
| `follower_reads` | 62.6 (51.2-66.2) | 1,670 (1,560-1,900) | 26.6x |
| `increasing_keys` | 44.8 (41.8-45.7) | 1,270 (1,200-1,500) | 28.4x |
| `in_lookups` | 89.9 (83.8-94.7) | 2,620 (2,580-2,720) | 29.2x |
| `depot_mix` | 62.3 (61.9-64.7) | 1,820 (1,750-2,000) | 29.3x |
| `other_shard_key` | 53.2 (48.1-54.7) | 1,560 (1,550-1,570) | 29.4x |
| `find_and_modify` | 112 (110-117) | 3,350 (2,810-3,390) | 29.9x |
| `hashed_keys` | 40.9 (40.3-42.6) | 1,420 (1,330-1,460) | 34.7x |
| `small_documents` | 35.3 (32.7-39.6) | 1,410 (1,340-1,590) | 39.8x |
| `unknown_keys` | 19.5 (18.9-23.5) | 795 (686-859) | 40.7x |
| `projected_reads` | 18.8 (18.3-23.6) | 838 (822-871) | 44.6x |
| `hot_document` | 26.1 (25.4-29.8) | 1,210 (1,060-1,280) | 46.5x |
| `many_connections` | 61.7 (46.3-76.8) | 2,970 (2,690-3,290) | 48.1x |

`many_connections` has 7,900 connections, the most that the host's limit on open files allowed MongoDB.

Three workloads **miss** the goal of 20 times. `batched_inserts` pays for page faults until the three members' caches are full.
`range_scans` and `large_documents` spend over half of their time in the kernel, sending each reply through two sockets.

## Queries

**The figures below are of the previous release**, which confirmed reads by leases and used universal compaction.

Server CPU time of all processes for one job, less their idle usage, from `benchmarks/queries.js --seconds 1`: median (range)
of three alternating runs. Both systems have 3 shards of 3 members with 1 GiB of cache each, a replicated config service,
one router and majority writes. Documents have about 2 KB. The servers had 4 cores of a 32-core AMD EPYC guest that also
ran other work, so compare only figures within a row. The ratio is MongoDB 7.0.34's time divided by Waybill's.

| Job | Conditions on both systems |
|---|---|
| Import, index build | Includes writing the table files on every member. Waybill's compactions all count as import. The plain build is the mean of three indexes. |
| Scan after a restart or a write-back | One scan that selects 0.1%. The page cache keeps its content. |
| Scan of twice the cache size | The same scan, repeated, with each cache reduced to half of a shard's documents |
| The others | Repeated on an unchanging collection, so answered from the caches |

| Job | Documents | Waybill CPU ms | MongoDB CPU ms | Ratio |
|---|---|---|---|---|
| Count of 2% by index | 20,000 | 0.628 (0.566-0.638) | 6.55 (6.22-7.01) | 10.4x |
| Count of 2% by index | 200,000 | 1.22 (1.18-1.22) | 22.6 (21.5-23.7) | 18.6x |
| Count of 50% by scan | 20,000 | 3.56 (3.5-3.91) | 28.7 (27.2-32.9) | 8.0x |
| Count of 50% by scan | 200,000 | 36.9 (35.5-38.3) | 243 (240-247) | 6.6x |
| Group into 50 sums | 20,000 | 7.25 (7.21-7.41) | 56.6 (50.6-58.7) | 7.8x |
| Group into 50 sums | 200,000 | 66.1 (62.5-74) | 531 (510-566) | 8.0x |
| Import | 20,000 | 1,160 (989-1,260) | 3,460 (3,100-4,210) | 3.0x |
| Import | 200,000 | 9,790 (9,490-10,200) | 32,600 (32,300-33,300) | 3.3x |
| Index build | 20,000 | 113 (112-147) | 433 (392-476) | 3.8x |
| Index build | 200,000 | 785 (766-793) | 2,090 (2,070-2,120) | 2.7x |
| Index build, unique | 20,000 | 196 (153-210) | 583 (507-614) | 3.0x |
| Index build, unique | 200,000 | 769 (724-915) | 2,270 (2,210-2,640) | 3.0x |
| Index look-up of 10 documents | 20,000 | 0.789 (0.657-0.851) | 2.73 (2.68-2.77) | 3.5x |
| Index look-up of 10 documents | 200,000 | 0.695 (0.664-0.751) | 2.72 (2.24-2.88) | 3.9x |
| Scan of twice the cache size | 20,000 | 29.7 (29.4-31.5) | 62.7 (60.1-63.7) | 2.1x |
| Scan of twice the cache size | 200,000 | 298 (288-302) | 518 (465-535) | 1.7x |
| Scan that selects 0.1% | 20,000 | 3.2 (3.08-3.46) | 21.2 (19.6-22.4) | 6.6x |
| Scan that selects 0.1% | 200,000 | 30.2 (29.9-31) | 176 (173-179) | 5.8x |
| Scan, first after a restart | 20,000 | 20.8 (20.7-21.1) | 68.5 (62.8-137) | 3.3x |
| Scan, first after a restart | 200,000 | 357 (337-378) | 791 (774-798) | 2.2x |
| Scan, first after a write-back of 2% | 20,000 | 4.87 (4.26-4.95) | 23 (18.8-25.5) | 4.7x |
| Scan, first after a write-back of 2% | 200,000 | 33.4 (31.9-38.9) | 208 (188-211) | 6.2x |
| Scan, second after a restart | 20,000 | 30.8 (30-31) | 14.1 (12.6-19.3) | 0.5x |
| Scan, second after a restart | 200,000 | 1,590 (1,520-1,610) | 178 (152-187) | 0.1x |
| Sum of 2% by index | 20,000 | 1.03 (0.98-1.1) | 6.57 (5.44-6.63) | 6.4x |
| Sum of 2% by index | 200,000 | 7.2 (6.97-7.85) | 25.8 (25.7-26.5) | 3.6x |

Ten times the documents cost about ten times as much or less, except in the two scans after a restart: 17 times in the first and
52 times in the second.

The second scan of a range is the one job in which Waybill is slower. It copies the range into the
[scan cache](../docs/storage.md), which MongoDB does in its first. At 200,000 documents the first two scans together cost twice
as much as on MongoDB, and each later one a sixth. Index the fields that frequent queries filter by.

## Change streams

```sh
benchmarks/change_stream.js --shards 2 --documents 40000 --rounds 40 --window-seconds 1 --readers archive+stream
```

This runs the main job with 2,500 writes/s per shard, and alternates windows with and without a stream on the cluster and an
[archiver](../docs/backup.md#restoring-to-a-point-in-time). The table has the range of three runs on a virtual machine of eight cores, which also ran the clients.

| Measure | Target | 1 shard | 2 shards | 3 shards, 12 rounds of 2 s |
|---|---|---|---|---|
| Events/s | | 2,500 | 5,000 | 7,500 |
| p99 delay from the start of a write to its event: median window (worst) | 100 ms | 64 to 67 (74) | 54 to 57 (66) | 45 to 51 (95) |
| Longest lag of the archive | 10 s | 1.9 | 2.0 | 2.8 |
| Added to the servers' CPU time per operation; each run ± 1 to 2 points | 3% | 4.3 to 5.9%, missed | 4.2 to 6.5%, missed | 1.2 to 3.0% |
| Events/s of a stream that catches up | | 59,000 to 85,000 | 72,000 to 129,000 | 77,000 to 88,000 |

In a closed loop on one shard, each operation takes 4 to 7% longer. The archiver's own CPU time is another 2%.

A stream is as late as the slowest shard's commits, so a host that withholds CPU time delays it. These runs had 10 windows of 2 s on 32 cores:

| Shards | Cores withheld | p99 delay of the median window, ms | The writes' own p99, ms | Added CPU time |
|---|---|---|---|---|
| 3 | About 4 | 61, 72, 87 | 27, 48, 80 | 2.1 to 2.8% |
| 6 | 1.3 to 2.6 | 63, 184, 346 | 29, 85, 195 | None |

## Memory

`benchmarks/memory.js --cache-mib N --documents D` fills the cache with small documents, and then runs one workload through one router.
The table has the highest peak of any member in any run, in MiB of resident memory with the binary. The last column is from four or five runs
on AMD EPYC guests with 4 and 8 cores, and the others from one to three on 5 CPUs of a 32-core one.

| `cache_bytes`, MiB | 1 | 16 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| **Bound** | 306 | 310 | 322 | 338 | 370 |
| Inserts of 300,000 small documents; a million in the last column | 51 | 66 | 107 | 149 | 304 |
| Two index builds on 500,000 of them; a million in the last column | 94 | 117 | 154 | 193 | 356 |
| 32 clients replace or update documents of 15 MiB, also with `updateMany` | 236 | 253 | 243 | 255 | 366 |
| 32 clients read or scan those | 134 | 137 | 172 | 227 | 357 |

## Data larger than memory

```sh
sudo benchmarks/large_data.js --directory /var/large_data --members 2 \
  --cases cached,zipf_0.99,zipf_0.7,full_compaction,cloud_volume_compaction,primary_change,rebuild
```

The script loads 8 million documents (16 GB) into one shard, in about 6 minutes, and keeps them for later runs. A control group limits
each member to a quarter of that, page cache included, so the default `cache_bytes` is 2.5 GiB. Each case restarts the members, warms the
primary with reads, and offers 12,500 operations/s of the `main` mix through one router. Every answer is checked, and every
document at the end. Each member needs 13 GB of disk, and the disk 4 GiB more.

| Case | Conditions; Zipf 0.99 unless named |
|---|---|
| `cached` | 200,000 documents, all in the cache |
| `zipf_0.99`, `zipf_0.7` | Ordinary compactions only |
| `full_compaction` | Lasts until the primary has rewritten every file. Creating the file `store/compact` in a data directory starts that. |
| `cloud_volume`, `cloud_volume_compaction`, `cloud_volume_rebuild` | A preloaded library delays each member's I/O as a volume of 3,000 IOPS, 125 MiB/s and 1 ms would. With `--volume-burst-ms`, the volume accumulates unused capacity for that long. |
| `primary_change` | The primary steps down, and its successor is measured |
| `rebuild` | Lasts until an empty third member has caught up. With `--members 2`, that member runs only in this case. |

The figures are the primary's: median (range) of three consecutive runs of the release build. **They predate value files**, whose
[first measurements](value_files.md#results) are of much smaller stores. All nodes and the generator shared one
guest with 4 AMD EPYC cores and one virtual disk. Each cloud volume row with a full compaction had another such guest. To fit two
members on that disk, the build had a reserve of 256 MiB, and `log_window_bytes` was 512 MiB.

| Case | Seconds per run | CPU µs per operation | Event loop busy, % | Read p99 ms | Write p99 ms | Peak files over live data |
|---|---|---|---|---|---|---|
| Cached | 40 | 26 (25-34) | 27 (26-30) | 3.7 (3.6-4.2) | 8.2 (8.0-8.8) | |
| Zipf 0.99 | 90 | 54 (52-58) | 40 (39-43) | 4.7 (4.5-5.6) | 9.3 (9.1-10) | 1.07-1.11 |
| Zipf 0.7 | 90 | 96 (75-98) | 53 (46-55) | 32 (8.0-39) | 45 (14-49) | 1.15-1.20 |
| Full compaction | 75-156 | 101 (92-105) | 36 (30-40) | 5.3 (3.8-6.4) | 10 (8.6-12) | 1.14-1.18 |
| Cloud volume | 60 | 55 (53-57) | 39 (38-40) | 7.4 (7.3-8.3) | 19 (19-20) | 1.10-1.15 |
| That, through a full compaction; two runs | 312, 347 | 72, 79 | 39, 42 | 7.7, 8.8 | 20, 21 | 1.21-1.25 |
| That, with bursts of 1 s | 176-181 | 90 (87-93) | 41 (38-42) | 7.1 (6.8-7.3) | 15 (15-16) | 1.17-1.26 |

Live data is calculated as 960 bytes per document. In the two slow runs at Zipf 0.7, the host withheld 0.14 and 0.21 cores. On an 8-core
guest whose host withheld up to 0.1 cores, the first three cases took 32-40, 93-108 and 147-150 µs. Its loop was 70 to 72% busy at
Zipf 0.7, with a read p99 of 9.7 to 12 ms. A host's own cache may have served some reads.

| Target | Measured | Met |
|---|---|---|
| CPU per operation at most 1.4 times the cached one at Zipf 0.99, and 1.8 times at 0.7 | 2.1 and 3.7 times; [the journal](miss_path.md) has the profile | **No** |
| At Zipf 0.7, a loop under 50% busy and a read p99 within 3 ms of the cached one | At best 46%, and 4.3 ms more | **No** |
| Read and write p99 within 10 and 25 ms on the cloud volume, through a full compaction | Above. The worst 30 s had 10.4 and 23 ms. | Yes, over each run |
| Peak files at most 1.5 times the live data | At most 1.29 above. The source of a rebuild also keeps the files that are yet to be copied, and peaked at 1.06 to 1.16. | Yes |
| A new primary does not scan its shard | It read 73 to 87 MiB in its first minute, with a read p99 of 5.6 to 9.0 ms, in three runs | Yes |
| A follower's rebuild ends, with a p99 within 10 and 25 ms | The first rounds of three runs, on 12 CPUs of a 32-core guest, took 100 to 128 s without an error. The read p99 was 5.8 to 7.9 ms and the write p99 12 to 15 ms; the worst 30 s had 11 and 32 ms. A later round first deletes the rebuilt member on the same disk, and two such had a write p99 of 19 and 37 ms. | Yes, over each first round |

## Sessions

With a million sessions, `benchmarks/sessions.js` moved 10 documents off their shard in 131 to 263 ms. A drop took 9 to 14 ms, and the next
insert 131 to 147 ms (three runs on an 8-core guest beside other work). Sessions that have written in the moved range, or on both sides of it,
are also copied.

## Many nodes on one host

**These figures are of the previous release**, which confirmed reads by leases. Its nodes did not compare clocks or record their
stalls, so an idle node now does more.

Run `npm ci` and `make build` first. Unless a section says otherwise, the cluster has 60 shards of 3 members, 3 config
members, 200 routers and 50,000 ranges. The data and the load are scaled down to 200,000 shipments of 2 KB and 10,000
operations/s, open loop, with every answer checked.

The host is one 32-core AMD EPYC KVM guest. Unless a section calls it idle it was overloaded, so times are upper bounds. For latency and throughput on
separate machines, see [the runs on separate machines](multi_host_before_0_2_0.md).

### One migration

`benchmarks/scale.js refresh` gives the cost per migration at the three config members together, over three rounds. It
includes the requests of the `moveRange` command.

| Map requests | Full maps | Reply bytes | Config CPU |
|---|---|---|---|
| 2 | 0 | 76-81 B | 11-13 ms |

### A router's map

`build/release/routing_table_benchmark`, which `cmake --build build/release` builds; three runs, with keys of 18 characters:

| | 50,000 ranges | 500,000 ranges |
|---|---|---|
| Parse and apply one migration's delta | 1.1-1.6 µs | 2.0-2.5 µs |
| Find a random key's shard | 0.2-0.3 µs | 0.7-1.2 µs |
| Memory | 2.8 MB | 28 MB |
| Full map: size, and time to load | 1.2 MB, 8.3-8.7 ms | 12 MB, 128-217 ms |

### Cold routers

`benchmarks/scale.js cold-start` kills all 200 routers and starts them together. The time runs from the start command until the
last router has answered a read. On the idle host it was 300 ms (287-306) in three rounds, and the config service held no
election.

### Thirty minutes of migrations, failovers and drops

`benchmarks/scale.js soak` sends 5,000 reads and updates per second, with a 16 MiB cache and an 8 MiB log per member. One
run had 1,786 migrations, 90 killed primaries and 30 drops and recreations of a second collection, with no violation and no
client error. Read p99 was 109 ms and p99.9 was 7.7 s; the cause of the long stalls is unknown.

| Sum over the nodes | Minute 1 | Minutes 10, 20 and 30 |
|---|---|---|
| Routers' memory (PSS), MB | 2,017 | 1,423-1,458 |
| Shards' memory, MB | 5,371 | 5,204-5,287 |
| Config memory, MB | 70 | 75-77 |
| Shards' disk, MB | 2,313 | 2,402-2,432 |
| Config disk, MB | 18 | 28 |
| Ranges | 50,120 | 50,120 |

### Balancing

`benchmarks/scale.js balancer` gives sizes and loads as multiples of the mean. In the first three cases no migration followed for
30 s. No client saw an error. Migrations were limited to 32 MiB/s.

| Start | Migrations | Time | Sizes afterwards | Busiest shard before, after |
|---|---|---|---|---|
| All data on one shard | 165 | 78 s | 0.99-1.07 | 60, 1.09 |
| 6 shards added | 69 | 7 s | 0.93-1.03 | 1.19, 1.07 |
| Half of the traffic on 1% of the keys | 198 | 38 s | 0.92-1.01 | 30, 1.36 |
| Increasing keys, traffic skewed to the newest | 696 in 100 s | Never ends | 0.95-1.06 | 66, 22 |

### 1,000 nodes

`benchmarks/scale.js footprint` starts 300 shards, 3 config members and 97 routers. It then loads 50,000 shipments into 3,000
ranges and runs 2,000 operations/s for 30 s, with a migration every second and a primary killed every 5 s. One run on the
idle host had no violation and no client error.

| | Empty | After the run, with the balancer on |
|---|---|---|
| Start | 3.0 s | |
| Idle CPU, all nodes | 0.34 cores | 0.36 cores |
| Largest router (PSS) | 1.8 MB | 9.3 MB |
| Largest shard member | 2.9 MB | 10.1 MB |
| Largest config member | 5.1 MB | 17.5 MB |

## The promise check

```sh
NODE_OPTIONS=--max-old-space-size=16000 PROMISE_ROUNDS=6 node --test tests/promises/faults.test.js
```

The release build ran each test once with 6 rounds, which made 12 minutes of faults, on a guest with 4 AMD EPYC cores. Each cluster had three shards
and three routers, without TLS. The totals are the sums of the tests' summaries, and omit the test that expects lost writes.

| Recorded | Count |
|---|---|
| **Violations** | **0** |
| Operations, each statement of a batch counted | 613,978 |
| Completed / refused / unknown outcome or failed read | 592,085 / 10,035 / 11,858 |
| Moves / drops / builds on 320,000 documents | 3,698 / 308 / 24 |
| Changes that streams returned | 324,626 |
| Backups restored | 31 |
| Point-in-time restores / refused for a gap, with logs of 8 MiB | 28 / 34 |
| Elections / rebuilds | 254 / 50 |

| Fault | Count |
|---|---|
| Primary killed / paused; follower paused | 37 / 36; 14 |
| Whole replica set killed / paused | 22 / 6 |
| Router killed / paused | 16 / 26 |
| Empty / old disk | 13 / 13 |
| Member moved to another disk and marker, and back | 6 |
| Table file corrupted / logged as damage | 6 / 6 |
| Log corrupted | 12 |
| All disks of a shard full | 6 |
| Jump of one wall clock | 18 |
| Primary / follower paused with its clocks | 12 / 6 |

## Other checks

Seed 9203 ran for an hour on the release build without a finding: 139 rounds, 76,781 commands and 691 node faults, with at most 681 MiB in a node.

Of the 52 deliberate bugs that release 0.2.0 had, seeds 1 to 3,000 caught 51 on that release, two of those first by an abort. Interleaving 7 covers the other, a superseded keyless attempt accepted.
In place of the seeds, the promise check reported three of the first four bugs of streams and restores. With deletes not archived, the restore itself failed.

In the differential test with `--seed 1000`, 200,000 commands, of which MongoDB accepts 153,178 without an error, showed no undocumented difference. The run counted 28 upserts with another field order.

## Costs that release 0.2.0 added

These were not benchmarked.

| Where | Cost |
|---|---|
| A catalog command | Two more quorum round trips, and one more log entry on every shard. An index build, a TTL change and a rename take a further round to the shards. |
| A shard after a power cut | It serves once the config primary has compared its collections |
| A catalog command on three or more shards | It needs two running shards |
| The config service after a power cut | It waits for all shards but one of three or more, and up to 1 s for that one |
| Config members after a reboot | They vote 2 s after their start |
| Idle nodes | Each keeps polls open at the config members; a shard member sends each two a second |
| A read through an index | Between batches a member keeps a snapshot. All of them take up to half of `cache_bytes`, and delay the freeing of disk space |
| A collection with the shard key `{_id: "hashed"}` | One index entry for each document |
| A primary's read in a causally consistent session | It can wait for one commit |
| A change event | 31 more bytes in its token |
| Writes without the shard key that contend for a document | Two more calls each |
| Large writes to a saturated shard | Above 128 MiB of them, routers back off and repeat |
| A router that reaches one config member only | It cannot confirm its clock |
| A new database | One call to each shard |
| `$set` of a subdocument | The log holds all of it |
| A range that moves under heavy updates | Its requests can wait 5 s instead of 1 s |
| A stream or an archiver behind the primary's log | It waits while a member that may hold the changes is down |
| A stream while a member is down | That set logs up to 20 empty entries a second, and an event may be 50 ms later |
