# Stalls before release 0.2.0

What the main job's clients see beside other work, and while a machine is slow or broken.

```sh
sudo benchmarks/predictability.js --server-cpus 0-19 --client-cpus 20-31 --runs 3
```

## Method

Each case starts a new cluster of 2 shards, 3 config members and 2 routers on one host, with one disk. The main job is
[`waybill bench`](../docs/bench.md) on 40,000 shipments, in an open loop of 12,500 operations/s per shard, with every answer checked.
Latency counts from a request's scheduled time. The *stall* is the longest request. No case allows a client error, except code 462 while a link carries less than the load. The figures predate [admission control](../docs/overload.md).

| Group | Procedure | Target |
|---|---|---|
| Neighbours | Another process works on another collection through the same routers, in a closed loop for 5 s and until its last operation ends. Then it runs alone for 3 s. Its *share* is the ratio of the two throughputs. | Read p99 10 ms, write p99 25 ms, no election, share 50% |
| Lockouts | One client takes all that it can get of one resource, and ten new clients connect, write and open a cursor. | None is refused; the same p99 |
| Links | Traffic control and packet filters act on one shard's connections. A limited link is sized so that the main job uses 80% of it, and loses a third for 5 s. The shard has *recovered* once its write p99 is below 100 ms for three seconds. | Recovery in 5 s, where the backlog needs 3.3 s; stall 3 s; no election. Others by case. |
| Disks | A preloaded library hangs, delays or fails one primary's system calls. Caches are 32 MiB, so that the store reads and syncs meanwhile. | Stall 500 ms |
| Nodes | Signals, a name service that does not answer, and full log pipes | By case |

## Figures

Cells are the range of the command's three runs on a guest with 32 cores (AMD EPYC). **36 of the 46 cases met their targets in every run.**
No case had a disallowed election, and every stall and recovery was within its target.

*Stolen cores* is the CPU time that the hypervisor withheld, in the worst run. Nine of the misses came while it withheld more than one core.
`shard-without-writes` does not report that; the cases before and after it had 2 to 6, and its 200 connections then could not carry the load.

The tenth miss is `backup`, whose write p99 rises in the seconds in which the benchmark deletes each backup. This disk is mounted with `discard`, and
deleting 400 MB blocks every sync on it for about 50 ms, also without Waybill. `backup-retained` is the same backup without the deletion.

| Case | Beside the main job | Read p99, ms | Write p99, ms | Other figures | Stolen cores | Result |
|---|---|---|---|---|---|---|
| `none` | Nothing | 3.6-3.7 | 8.6-8.8 | 69-72 µs of CPU per operation | 0.1 | Met |
| `in-100k` | 16 clients, `$in` of 100,000 keys with a projection | 3.9-5.0 | 8.2-9.3 | Share 63-78% | 0.2 | Met |
| `in-5k` | 64 clients, `$in` of 5,000 keys | 3.4-12.3 | 6.3-16.6 | Share 54-96% | 2.9 | **Missed** |
| `replace-15m` | 1 client replaces 15 MiB | 5.1-10.6 | 8.4-15.7 | Share 54-90% | 2.9 | **Missed** |
| `replace-15m-32` | 32 clients replace 15 MiB | 6.9-9.6 | 13.6-16.4 | Share 56-74% | 2.7 | Met |
| `replace-1m-32` | 32 clients replace 1 MiB | 7.5-9.3 | 11.8-13.4 | Share 70-82% | 1.8 | Met |
| `logins` | 10,000 TLS logins at once | 6.1-17.2 | 9.1-22 | Share 83-94% | 2.4 | **Missed** |
| `first-after-delete` | 64 clients read the first key after a `deleteMany` of 500,000 | 7.6-9.9 | 13.4-16.0 | Share 46-73% | 2.8 | **Missed** |
| `push-8m` | 16 clients `$push` to an array of 8 MiB | 7.0-8.4 | 12.4-14.5 | Share 95-112% | 2.0 | Met |
| `multikey-200k` | Inserts and deletes of 200,000 indexed elements | 4.9-5.8 | 10.1-11.3 | Share 70-76% | 0.6 | Met |
| `regex-scans` | 64 slow regular expression scans | 7.0-10.1 | 14.2-16.9 | Share 104-105% | 1.2 | **Missed** |
| `read-15m` | 8 readers of 15 MiB | 4.7-7.7 | 7.7-12.0 | Share 69-75% | 1.6 | Met |
| `batches-100k` | 4 batches of 100,000 updates | 4.5-5.4 | 7.4-8.6 | Share 74-83% | 0.3 | Met |
| `sorts` | 8 sorts without an index | 5.6-7.2 | 10.2-10.8 | Share 67-72% | 0.1 | Met |
| `groups` | 8 `$group` of 200,000 groups | 5.2-5.5 | 10.4-11.3 | Share 81-95% | 0.1 | Met |
| `update-many` | 4 `updateMany` of 50,000 | 3.2-3.4 | 6.3-7.0 | Share 61-75% | 0.1 | Met |
| `hot-document` | 2,000 writers on one document | 3.6-4.3 | 5.2-6.7 | Share 96-115% | 0.1 | Met |
| `mongorestore` | `mongorestore` | 5.1-5.6 | 9.9-13.6 | Share 86-96% | 0.3 | Met |
| `index-build` | An index build | 4.2 | 8.6-9.7 | Share 73-109% | 0.1 | Met |
| `backup` | A backup to the same disk, which is then deleted | 3.6-4.1 | 29-38 | Share 87-101% | 0.0 | **Missed** |
| `backup-retained` | A backup to the same disk | 3.8-7.8 | 9.3-13.1 | Share 89-94% | 0.6 | Met |
| `range-moves` | Range moves | 3.8-7.5 | 9.1-12.3 | Share 98-99% | 0.9 | Met |
| `many-sessions` | One client exceeds `max_session_count`, set to 50,000 | 3.6-5.1 | 7.5-7.7 | 0 clients refused | 0.3 | Met |
| `abandoned-cursors` | One client abandons 11,000 cursors | 5.0-5.1 | 9.1-9.9 | 0 clients refused | 0.5 | Met |
| `many-connections` | One client exceeds the limit on open files, set to 4,096 | 6.5-7.9 | 11.6-13.3 | 0 clients refused | 1.3 | Met |
| `follower-links` | Follower links lose a third of their bandwidth | 94-97 | 62-64 | Stall 269-461 ms of 3,000, recovery in 0 s | 0.3 | Met |
| `primary-link` | The same on the primary's whole link | 877-926 | 868-918 | Stall 920-1,030 ms of 3,000, recovery in 3 s | 0.2 | Met |
| `follower-links-move` | The same on follower links, during a move to the shard | 99-105 | 68-74 | Stall 137-340 ms of 3,000, recovery in 0 s | 0.1 | Met |
| `primary-link-move` | The same on the primary's whole link, during a move from the shard | 926-999 | 918-991 | Stall 970-1,070 ms of 3,000, recovery in 3 s | 0.1 | Met |
| `follower-links-quarter` | Follower links lose three quarters, during a move to the shard | 260-344 | 184-1,020 | Stall 402-1,080 ms of 3,000, recovery in 0-1 s | 0.2 | Met |
| `packet-loss` | 2% loss at a round trip of 80 ms, for 5 s | 164-168 | 122-130 | Stall 181-247 ms of 3,000, recovery in 0-1 s | 0.1 | Met |
| `primary-cut-off` | A primary is cut off | 113-141 | 119-150 | Stall 223-249 ms of 300 | 0.0 | Met |
| `primary-without-routers` | A primary reaches its followers but no router | 227-356 | 236-373 | Stall 339-472 ms of 1,000 | 1.1 | Met |
| `router-without-shards` | A router reaches no shard | 15.7-19.7 | 24-28 | A driver leaves it in 1,410-1,500 ms of 2,000 | 3.6 | **Missed** |
| `distant-move` | A move of 256 MiB across a round trip of 80 ms | 14.3-36 | 22-48 | 21.9-22.7 MiB/s of 24; the target is 90% | 3.8 | Met |
| `hung-store` | The primary's store syncs hang | 23-55 | 33-68 | Stall 51-136 ms of 500 | 3.4 | Met |
| `hung-disk` | Its whole disk hangs | 11.9-14.7 | 18.4-23 | Stall 36-44 ms of 500 | 2.9 | Met |
| `slow-disk` | Its disk does 20 writes/s | 29-67 | 38-80 | Stall 63-183 ms of 500 | 5.1 | Met |
| `read-errors` | Its reads give EIO | 42-114 | 56-139 | Stall 101-380 ms of 500 | 6.0 | Met |
| `shard-without-writes` | One shard answers reads but no writes; 200 connections | 2,580-3,510 | 2,590-3,510 | On the other shard, from 500 ms on |  | **Missed** |
| `primary-killed` | A primary is killed | 13.4-16.3 | 18.4-23 | Stall 65-72 ms of 75 | 2.6 | Met |
| `primary-paused` | A primary is paused | 186-193 | 193-201 | Stall 238-246 ms of 300 | 0.9 | Met |
| `step-down` | A primary steps down | 7.5-8.8 | 12.8-15.0 | Stall 24-30 ms of 75 | 1.8 | Met |
| `silent-dns` | Name look-ups hang, and one follower is dead | 6.1-11.0 | 11.3-17.4 | Stall 17-28 ms | 1.7 | **Missed** |
| `full-log-pipe` | Every node's standard error is a full pipe | 10.2-11.8 | 17.7-17.9 | Stall 27-31 ms | 2.3 | **Missed** |
| `router-shutdown` | SIGTERM to a router during an `updateMany` | 12.2-20 | 17.4-28 | It finishes, 16-18 s later | 1.9 | Met |

The neighbours' targets need idle cores, and [a primary with spare capacity](multi_host_before_0_2_0.md#limits).

An error is a request that still failed after two retries on overload, or after 10 s. The guest's OpenSSL configuration selects
the curve P-384, which makes a TLS handshake much more expensive than with the default.

## Other shards

A request that waits for one shard holds a connection of its driver's pool. When the pool is full, that client's requests for other shards wait in the driver.

| The shard | Requests for other shards |
|---|---|
| Is [stalled](../docs/overload.md#a-stalled-shard), or blocks a drop | Wait until the router detects that, after `shard_stall_timeout_ms` (350), and the driver's queue has drained. The target is 500 ms. |
| Is [overloaded](../docs/overload.md#an-overloaded-shard) | Wait at most until it begins to shed, after about half a second |

The queue drains only as fast as the remaining connections exceed the load, so withheld CPU time prolongs it. On six CPUs of a busy host, three further runs
of `shard-without-writes` had a read p99 of 4.7 to 44 ms and a write p99 of 9.9 to 46 ms.
