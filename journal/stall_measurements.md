# Stalls and overload before commit b21c06d

These measurements preceded `benchmarks/predictability.js`, which replaced `benchmarks/failover.js`. That script is in
commit b21c06d. Later figures are in [the table of stalls](stalls_before_0_2_0.md).

What clients see during a failover, a migration and an overload. Every figure is the median (range) of three runs under
`waybill bench`, which checks every answer. The settings are the defaults unless a row names one.

The host is a 32-core KVM guest (AMD EPYC) whose nodes share one virtio disk. The cluster has 3 shards of 3 members, 3
config members and 2 routers on 12 cores, and 500,000 documents of 2 KB:

```sh
CPUS="--server-cpus 0-11 --generator-cpus 12-19"
```

| Measure | Target | Waybill | MongoDB 7.0.34 |
|---|---|---|---|
| Primary killed, paused or cut off | 500 ms | 232 to 390 ms | |
| Planned step-down | 20 ms | 11.8 ms (5.4-13.2) | 137 ms (120-655) |
| Longest request to a moving range | 10 ms | 5.8 ms (5.5-9.0) | |
| Other ranges' p99 during a move | +20% | Reads +10% (5-31), writes +6% (4-17); missed in one run | |
| Unthrottled migration | 150 MB/s | 189 MB/s (162-192); on a second guest 113 (110-165), missed in two runs | |
| Unthrottled rebuild | 150 MB/s | 658 MB/s (581-662) | |
| Served at twice the peak, for 10 minutes | 90% | 91% (87-97) on 8 cores; missed in one run | 85% (83-86) on a smaller cluster |

Waybill's figures are of the release build of commit 95dadac. MongoDB's are from separate runs.

MongoDB reports 8.0 as about a third faster than 7.0, and its many threads suffer more than an event loop on this host,
where waking a core is expensive.

## Failover

```sh
benchmarks/failover.js $CPUS --rounds 1 --faults none,kill,pause,cut-off             # cut-off requires root
benchmarks/failover.js $CPUS --rounds 1 --faults none,step-down --connections 1024   # also with --system mongodb
```

The load is an open loop at 70% of the measured peak, which is 7,000 operations/s for MongoDB. The table
gives the longest single-key request, timed from when it was sent. No client saw an error or had to retry.

| Fault in one shard's primary | Connections | That shard, ms | Other shards, ms |
|---|---|---|---|
| None | 12,000 | 5.8 (5.4-6.6) | 6.7 (6.7-8.1) |
| Killed | 12,000 | 239 (232-266) | 29 (12-72) |
| Paused | 12,000 | 272 (268-390) | 65 (57-201) |
| Cut off: its packets are dropped in both directions | 12,000 | 283 (274-285) | 81 (65-83) |
| None | 1,024 | 5.9 (4.7-13.1) | 9.9 (6.2-15.1) |
| Step-down | 1,024 | 11.8 (5.4-13.2) | 9.9 (5.6-12.5) |
| Step-down, MongoDB | 1,024 | 137 (120-655) | 66 (52-77) |

With 12,000 connections the requests of a stall queue in the cluster, and the new primary must serve them all. A set that
has [raised its election timeout](election_timeout.md) takes longer to replace a paused or cut-off primary.

## Migration

```sh
benchmarks/migration.js $CPUS --rounds 1
benchmarks/migration.js $CPUS --rounds 1 --duration 5 --set migration_bytes_per_second=0
```

A 64 MiB range with 2,000 operations/s moves back and forth without a pause, and other ranges take 37,500 operations/s.
Each run first measures the same load without moves.

| `migration_bytes_per_second` | Speed, MB/s | Longest request to the range, ms | Other ranges' read p99, ms | Their write p99, ms |
|---|---|---|---|---|
| No move, before the default's runs | | 7.3 (6.8-36) | 0.86 (0.78-0.88) | 3.0 (2.9-3.4) |
| **24MiB, the default** | 24.1 | 5.8 (5.5-9.0) | 0.90 (0.86-1.15) | 3.1 (3.0-4.0) |
| 0, unthrottled | 113 (110-165) | 57 (30-127) | 67 (3.2-135) | 101 (23-168) |
| 0, on another guest of the same kind | 189 (162-192) | 23 (21-39) | 3.0 (2.7-4.1) | 25 (24-26) |

The first three rows are from a newly started guest. In the default's third run, which has the highest figures of the first two
rows, the host withheld 3 s of CPU time from it; in the other two, less than 1 s. Single unthrottled moves ranged from 77 to
245 MB/s. Why the new guest was slower is not established.

The limit also applies to the balancer's moves, unless `balancer_bytes_per_second` is set. At the default, a full range moves in
2.8 s, and draining a shard of 67 GB takes 46 minutes. Requests to the range wait for three commits, about 3 ms together: the
donor's fence, the recipient's last changes and the config service's decision.

The moves of one run last 18 s, so they include write-backs but at most the start of a compaction. A long series of moves causes
compactions, which raise the write p99 further. From about 28 MiB/s, a shard that receives ranges without a pause compacts
unthrottled, as in a bulk load.

## Rebuild

```sh
benchmarks/rebuild.js --kills 0 --throttled-mib-per-second 400
```

One shard, on any of the 32 cores, serves 12,500 operations/s. A member with an empty disk copies a checkpoint of 495 MB
unthrottled and is a follower after 0.75 s (0.75-0.85). The default limit, `rebuild_bytes_per_second`, is 200 MiB/s.

## Overload

```sh
benchmarks/overload.js --server-cpus 20-27 --generator-cpus 28-31
SMALL="--shards 2 --routers 1 --documents 100000 --server-cpus 0-4 --generator-cpus 5-6 --generator-threads 2"
benchmarks/overload.js $SMALL --ranges 48 --system mongodb --connections 2000 --rounds 2
benchmarks/overload.js $SMALL --shards 1 --ranges 8 --move-interval-ms 0 --mix update_batch=100 --peak-duration 4 --duration 15 --rounds 1
```

The script measures the peak with 256 connections, then offers twice that on 18,000 connections while ranges move. MongoDB
gets 2,000 connections, because each takes a thread. No run had a client error or an election.

| Cluster | Duration | Peak, operations/s | Served, % of peak | Longest request, ms | Largest router, MiB | Largest member, MiB |
|---|---|---|---|---|---|---|
| Waybill, 8 cores | 600 s | 89,200 (86,200-90,700) | 91 (87-97) | 592 (585-596) | 61 (46-63) | 2,470 (2,470-2,470) |
| MongoDB, small (two runs) | 600 s | 3,700 (3,630-3,780) | 85 (83-86) | 3,250 (3,190-3,300) | 567 (563-572) | 1,340 (1,330-1,350) |
| Waybill, one shard, batched updates (one run) | 15 s | 1,620 | 104 | | 743 | 660 |

In the runs that served 97, 91 and 87%, the host withheld 53, 66 and 103 s of CPU time from their 12 cores. All clusters
shared the guest and its disk with other work, and the last row is from an earlier commit. MongoDB's members had a cache of 3 GiB.

Where the routers are the limit, as in the first row, excess requests wait in their sockets and none is refused. In
the last row the shard is the limit: the clients retried 84,000 times after retryable refusals, and every request
succeeded.

## Three runs of every case

An earlier [table of stalls](stalls_before_0_2_0.md) is of 9eadc5f, on an idle guest with 32 cores. Every fault and lockout met its target in all three runs. Between them,
9929134 ran `shard-without-writes` with a read p99 of 47.6, 3.8 and 67.6 ms, against 3.6, 3.8 and 3.5 ms.

| Run | CPU time that the host withheld | Missed; read / write p99 in ms |
|---|---|---|
| 1 | 3 s | `replace-15m-32` 4.7 / 29 |
| 2 | 235 s | `replace-15m-32` 4.7 / 30; then six cases in a row: `groups` 65 / 77, `update-many` 14 / 18, `hot-document` 25 / 29, `mongorestore` 22 / 32, `index-build` 13 / 22, `backup` 9.1 / 38 |
| 3 | 189 s | Among the first seven cases, where `none` had 7.6 / 14: `in-100k` 24 / 32, `in-5k` 12 / 21, `logins` 143 / 162. Later `backup` 4.8 / 35. |

The misses of `replace-15m-32` and `backup` are not explained by withheld CPU time, since reads were unaffected in three of the four. On another guest
`replace-15m-32` had a write p99 of 8.6 to 10.0 ms. Log syncs that wait behind the neighbour's writes and deletions on the shared disk are
suspected; no profile was taken.

### With the stolen time of each case

| Commit | Cases | Missed: worst read p99 in ms, and most stolen cores |
|---|---|---|
| a9ac806 | The first 19, three runs each | `in-100k` 10.8, 1.2; `sorts` 11.4, 0.3; `update-many` 10.1, 0.7; `hot-document` in every run, 23, 0.6 |
| d7f471a | All, three runs each | Ten, in the manual |
| d7f471a | Five of those ten, again | `shard-without-writes` 31; `router-without-shards` 15, 2.9; `silent-dns` 10.9, 1.7 |

The first row's cases had too little margin, which led to [three changes](router_neighbours.md#three-neighbours-without-a-margin). All four met their targets
in the second. Five neighbours that missed in the second row had met them in every run of the first, with at most 0.1 stolen cores: `in-5k`, `replace-15m`,
`logins`, `first-after-delete` and `regex-scans`. No invocation has met all cases, because the host was never quiet for the 37 minutes that one takes.

A loop of 4 KiB synchronous writes, without Waybill, waited 47, 14 and 50 ms in total during three deletions of 400 MB, each time with discards in the device's
statistics. `backup` has its slow writes only in the seconds of its deletions. The write misses of `replace-15m-32` did not recur in twelve runs.
