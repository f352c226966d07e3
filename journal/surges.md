# Hot keys, hot ranges and reconnections

## Problem

Other shards must meet the latency targets while half of all requests go to one shipment or one range, and established clients while 10,000 others log in with TLS. A hot range must move within 10 s.
`benchmarks/surges.js` measures these on 3 shards and 2 routers. Cells are single runs on a quiet 32-core guest, before the two changes below.

| Surge | Other shards or clients: read / write p99, ms | Result |
|---|---|---|
| One shipment, 24,000 operations/s in all | 4.9 / 9.7 | The hot shard had the same latencies. |
| The same at 12,000/s, with 0.15 cores for each of the hot shard's members | 6.7 / 15.3 | The hot shard had 83 / 549 ms, and no write failed. |
| One range, without and with that quota | 4.9 / 9.4, and 6.7 / 15.6 | The first move ended after 8.7 s in both. |
| 10,000 logins, in 5.4 s, and their disconnections | **26.6 / 31.4** | A miss |

With 0.1 cores on a busy host the hot shard shed its excess: 3.1% of all reads and 2.3% of all writes failed, so writes are not starved. With only 2,000 connections the other shards' p99 was then 205 ms, and with 4,000
it was 10.6. The likely cause is that the generator, unlike a driver, keeps its connection while it backs off.

## A hot range

An overload had to last 6 s, and statistics and rounds each add up to 2 s, so 8.7 s had no margin. A shard at 1.75 times the mean now needs only two reports. On the busy host, with a quota of 0.1 cores, the
first move ended after 6.9 s in two runs, against 8.5 in one before. A milder overload still waits 6 s, so that a short peak moves nothing.

## Disconnections

New connections were already served four in a turn, but a close was not, and it costs more than a request. When 9,000 clients without TLS disconnected at once on a busy host, the others' read p99 of that second
was 188, 90 and 88 ms. A client's socket whose peer has closed now moves to the bulk set first, and that second had 16, 17, 23 and 15 ms, like its neighbours.

The second in which those clients connect had 15 to 61 ms with either binary. A profile showed the loop busy with bulk work but not stalled, and the cause was not found.
