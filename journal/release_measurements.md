# Measurements before release b21c06d

The runs and profiles behind the figures in [performance_with_leases.md](performance_with_leases.md), [the later measurements](measurements_before_0_2_0.md) and
[the runs on separate machines](multi_host_before_0_2_0.md), which have the methods. All of these commits used leases, the adaptive election timeout and
universal compaction.

## One host

### The main job

Commit 728e514. The host withheld 392 s of CPU time from the guest in Waybill's third round, and 159 s in MongoDB's second. Those gave
each row's worst figures. In the other rounds it withheld at most 27 s. Waybill cost 1.33, 1.26 and 1.23 times the floor of its round.
On another guest, the baseline, commit a1fd0de, took 59.4 µs (55.7-63.9) where MongoDB took 1,120.

The open loop at 70% of each round's peak:

| Round | Operations/s | Read p99 ms | Write p99 ms | Read p99.9 ms | Write p99.9 ms |
|---|---|---|---|---|---|
| Target | | 2 | 5 | 10 | 25 |
| 1 | 89,700 | 1.74 | 3.9 | 3.94 | 7.1 |
| 2 | 86,400 | 1.54 | 3.81 | 2.3 | 6.72 |
| 3 | 73,300 | 17.4 | 21.5 | 32.3 | 36.9 |

### Where the time went

On commit 3f56aa9, whose user code cost about a tenth more than that of 728e514, the time of the event loops and the log threads
divided as follows:

| Where | Share | Mostly |
|---|---|---|
| Routers, kernel | 34% | Sending replies, a fifth of it to wake the client |
| Routers, user | 13% | No function above 1% |
| Primaries, user | 23% | CPU cache misses; no function above 1.1% |
| Followers, user | 8% | The same |
| Members' loops, kernel | 13% | Messages and wake-ups |
| Log threads | 9% | One sync per 1.5 ms on two members of each shard |

Write-backs, compactions and page faults come on top of that. The first two take about 3 µs.

### The workloads below 20 times MongoDB

The shares are from profiles of a plain build on 4 cores.

| Workload | The goal, µs | Where the time goes |
|---|---|---|
| `batched_inserts` | 820 | Page faults, 13 to 30%: three members each cache the documents, which takes fresh memory until the caches are full. The log's threads take 15%, write-backs 14% and all copies 6%. |
| `range_scans` | 125 | The kernel, 52%: forwarding 200 KB through two sockets takes 130 to 190 µs by itself. Reading the documents from memory takes 12%, and the router's copies 6%. |
| `large_documents` | 85 | The kernel, about 60%, mostly sending 50 KB twice and faulting in memory. |

`many_connections` with 10,000 connections on one router took 61.9 µs (61.5-62.5) on commit 8e213e7, on an idle guest.

### Ten times the data

With ten times the data, the three runs served 79%, 72% and 70% of the median cached throughput (commit 8e213e7, release build).
Commit 728e514 **missed** the target of half: two runs served 38% and 46% of 112,000 operations/s, at 156 and 140 µs per operation.
The host withheld 245 s of CPU time in that comparison. In one simultaneous run of 10 s on one shard each, without a compaction,
728e514 served 26,600 operations/s and 8e213e7 24,300.
Two earlier commits each had one run in three near a third; [the journal](write_back.md) has the probable causes.

## Separate machines

Commit f0b9f22 lacked 728e514's handling of backlogs, and kept followers' caches cold. The stall of 15 s below was explained
later, in [log_shipping.md](log_shipping.md).

### Steady load

One run per size. The runs of 3 and 60 shards were simultaneous.

| | 15 shards | 3 shards | 60 shards |
|---|---|---|---|
| Commit | 728e514 | f0b9f22 | f0b9f22 |
| Duration | 300 s | 600 s | 600 s |
| Offered, operations/s | 187,500 | 37,500 | 750,000 |
| Completed, operations/s | 187,501 | 37,505 | 750,057 |
| Server cores | 24.9 | 4.73 | 102.0 |
| CPU per operation | 133 µs | 126 µs | 136 µs |
| Of that: routers / primaries / followers | 58 / 50 / 25 µs | 52 / 48 / 26 µs | 62 / 50 / 24 µs |
| Echo over two hops, p50 / p99 | 7.4 / 22 ms | 7.4 / 28 ms | 11 / 68 ms |
| Read p50 / p99 | 10 ms / 9.8 s | 8.0 / 31 ms | 13 / 108 ms |
| Write p50 / p99 | 18 ms / 10.1 s | 14 / 46 ms | 24 / 178 ms |
| Longest request | 15.8 s | 0.18 s | 12.6 s |
| Range moves by the generator | 50 | 120 | 92 |
| Requests to a moving range, p50 / longest | 20 ms / 8.1 s | 14 / 68 ms | 15 / 841 ms |
| Elections without a fault | 0 | | 9 |
| Requests that failed, with the warm-up | 0 | 0 | 53,649 of 450 million |
| Violations | 0 | 0 | 0 |
| Shipments verified at the end | 9.9 million, after the faults below | 1.2 million | 24.2 million |

At 15 shards, one shard's writes nearly stopped from the 14th to the 29th second, while it received a range. It kept its primary.
Those writes came to occupy all of the generators' connections, so every shard's requests waited until the 45th second. The cause was
[not known then](failover_backlog.md#the-run-at-15-shards). From the 60th second on, reads had a p50 / p99 of 9.5 / 33 ms and
writes of 17 / 69 ms, and the longest request took 244 ms.

### Faults at 15 shards

Commit 728e514, one run of 312 s on the same cluster, directly afterwards. Ranges did not move, so that each stall belongs to one
shard. The run completed 58.5 million operations with no violation; routers refused 38 of them for a stalled shard.

#### A primary fails

| Fault | The shard's longest request | Other shards' longest request |
|---|---|---|
| Power loss, 3 times | 399, 434 and 437 ms | 161 ms |
| Cut off for 6 s, 3 times | 355, 378 and 765 ms | 225 ms |
| Paused for 2.5 s, 6 times | 398, 545, 552, 561, 563 and 581 ms | 458 ms |
| Killed, 6 times | 459, 504, 509, 618, 715 and 2,079 ms | 340 ms; 1,158 ms beside the last |

Every successor was elected within about 0.2 to 0.3 s. The last column leaves out the two faults that overlapped the overload below.

- **Two primaries on one machine** caused the 765 and the 2,079 ms. In the second case the machine could not carry both. The two
  shards answered in up to 2.1 s for 16 s, without an election, until the [balancer](../docs/scale.md#the-balancer) separated them.
- **One generator's path was slow** during the pauses and kills. Its longest request in a second without a fault was typically 317 ms,
  on any shard, against 83 to 114 ms for the other nine. For those nine, the other 11 pauses and kills cost 345 to 459 ms.

#### One member is slow

Each fault lasted 10 s. The p99 is that of the whole cluster during the fault.

| Fault | Read p99 | Write p99 | Longest request of the machine's shards |
|---|---|---|---|
| None: the 3 s after each fault | 40 ms | 57 ms | 222 ms, on any shard |
| A follower's disk limited to 20 operations/s, 4 times | 33, 34, 34 and 44 ms | 55, 54, 47 and 63 ms | 88, 124, 73 and 190 ms |
| A follower's packets delayed by 50 ms, twice | 40 and 35 ms | 57 and 57 ms | 94 and 129 ms |
| A primary's disk limited to 20 operations/s, twice | 82 and 42 ms | 113 and 60 ms | 139 and 137 ms |

Both primaries transferred their leadership. The 82 ms came from a shard on other machines, whose requests took up to 377 ms.

#### Other events

| Event | Effect |
|---|---|
| A third of the member machines cut off for 10 s | Five shards lost their primary at once, and stalled for 593 to 979 ms. One of them then stalled for 4.8 s, as in the next row. Latencies were back at their earlier level 8 s after the partition. |
| A primary's host withheld about 2 of its 4 cores for seconds, 3 times | Elections without an injected fault, and stalls of 1.2, 3.8 and 4.8 s |
| Three primaries shared one core with a busy loop for 10 s, in a later run | Requests took up to 0.3, 0.9 and 2.0 s. No election and no error; normal 2 s afterwards. |

### Faults at 60 shards

Commit f0b9f22, one run of 250 s directly after the steady load. Its failovers took 0.5 to 4.8 s, and up to 30 s in a partition of a
third of the machines. These faults have not been repeated since:

| Fault | The affected shard's longest request | Other effects |
|---|---|---|
| None | 125 to 250 ms in 5 s, on the median shard | |
| A follower paused for 95 s, beyond the log window | 298 ms | Rebuilt 569 MB in 12 s |
| The config service killed for 12 s | | No change in throughput |
| A follower wiped | 162 ms | Rebuilt 644 MB in 11 s |

Meanwhile the [promise check](../docs/testing.md#the-promise-check) ran through five routers, and moved, dropped and recreated its own collections.

| Check | Result |
|---|---|
| Generators | 185 million operations, no violation; 166,591 refused and 232 timed out; 31.7 million shipments verified at the end |
| Promise check | 159,046 operations with 1,238 moves and 79 drops, no violation |

## Fuzzing

`scripts/fuzz.sh SECONDS` runs five libFuzzer targets under ASan and UBSan. The runs below, one core each, found no failure.
Only 50 of the minutes of `wire_fuzzer` and 25 of those of
`query_fuzzer` mutated valid commands and expressions, which is what reaches nested arguments.

| Fuzzer | Input | Minutes | Executions | Edges covered |
|---|---|---|---|---|
| `wire_fuzzer` | Client messages and commands, through a real router | 110 | 2,536,407 | 21,145 |
| `bson_fuzzer` | BSON documents and encoded keys | 94 | 100,186,583 | 1,182 |
| `query_fuzzer` | Filters, updates, projections, sorts, pipelines, index specifications | 119 | 21,170,850 | 12,223 |
| `internal_message_fuzzer` | The handshake and frames between nodes | 104 | 11,802,263 | 2,782 |
| `log_fuzzer` | Damaged log segments | 94 | 1,035,045 | 1,591 |
