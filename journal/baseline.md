# Baseline

The tag `baseline` is commit `a1fd0de7c2642e3358c7139a9405a6d2e5dab659`, the first commit at which the checks below were
seen to hold. No part of it had been profiled. Later versions are measured against it with `benchmarks/compare.js`.

## Checks at that commit

| Check | Command | Result |
|---|---|---|
| The Node driver and PyMongo do the main job | `node --test tests/cluster/tracking.test.js tests/clients/pymongo.test.js` | Passed, on ranged and hashed keys |
| 5 minutes on 3 shards and 4 routers, a move every 2 s, a primary killed and restarted every 30 s | `WAYBILL_SOAK_SECONDS=300 node --test tests/cluster/durability.test.js` | 3,553,257 operations, 146 moves, 10 kills; no violation, client error or client retry. 4 more `moveRange` commands returned an error. The longest request took 723 ms, on a host shared with builds. |
| Every process killed at once under load, twice | The same | No violation in 101,599 shipments |
| The checks fail when a shipment is changed, deleted, or has its counter raised or lowered from outside | `node --test tests/cluster/bench.test.js` | All four detected |
| Routers paused across a move, and across a drop and recreate | `node --test tests/cluster/stale_router.test.js` | Passed |

The first commit that linked, `3f23c1b`, could not move a collection's last range: the router wrote the top of the key
space as an empty bound, and the config service read that as the bottom.

## Figures

`benchmarks/compare.js --rounds 1`, alternating between the systems, three runs each with the same seed, on an otherwise
idle 32-core AMD EPYC virtual machine (Linux 6.18, ext4 on a virtio disk, loopback). 3 shards of 3 members, 3 config
members and 2 routers on 12 cores; the generator on 4 others. 500,000 shipments of 2 KB in 240 ranges, 3 GiB of cache per
member, Zipf 0.99, 80% reads, 16% updates, 4% inserts, 256 connections in a closed loop, a 4 MB range moved every 5 s.
20 s measured after 5 s of warm-up. Every answer was checked. Median (range):

| Measure | Waybill `baseline` | MongoDB 7.0.34 |
|---|---|---|
| Operations per second | 93,100 (91,200-94,600) | 9,340 (8,950-9,750) |
| Server CPU per operation, µs | 66.9 (63.0-67.4) | 1,196 (1,143-1,245) |
| Operations per server CPU-second | 14,900 | 836 |
| Server cores busy | 6.2 | 11.2 |
| Read p50 / p99, ms | 2.2 / 5.2 (5.1-5.4) | 19.7 / 54 (53-59) |
| Write p50 / p99, ms | 4.1 / 13.4 (12.7-13.8) | 55 / 128 (125-162) |
| Longest request to the moving range, ms | 14 (12-35) | 207 (176-216) |
| Median time of a move under this load, ms | 91 (87-92) | 942 (897-1,180) |
| Loading 500,000 shipments, s | 6.1 (5.7-6.1) | 11.7 (10.7-12.7) |

That is 17.9 times MongoDB per core. MongoDB reports 8.0 as about a third faster than 7.0, and its many threads suffer
more than an event loop from costly wake-ups. The latencies are those of a saturated closed loop, so they are mostly
queueing. Waybill left half of its cores idle, and the generator used 2.2 of its 4.

The floor in the same runs was 28.2 µs (27.9-29.9): proxy 11.9, server 1.8, the storage mix 3.8, a follower's
read-modify-write 20.7 and a sync 64.6, summed as `docs/bench.md` describes. The baseline costs 2.4 times the floor.

MongoDB was expected to cost about 2,200 µs per operation, and the floor 41 µs, from measurements taken before the project
began. Both are lower here. The host, the generator and MongoDB's settings all differ from those measurements, and their
separate effects were not measured. At these figures, 40 times MongoDB means 30 µs, which is about the floor itself.
