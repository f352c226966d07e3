# Other requests, through a real driver

## Problem

The main job's cost says nothing about batches, lists of keys or scans, and none of them may cost more than in release 0.2.0. `waybill bench` can send them, but its requests are ours.
`benchmarks/driver_workloads.js` sends 15 kinds through the Node driver, with documents of 300 bytes to 100 KB and a skew that no change was tuned on. No other driver was measured.

## Method

| Form | Outcome |
|---|---|
| The binaries take turns for a second each | On a quiet guest, the ratios were between 0.74 and 1.48, and those of one workload changed sides between sizes. The driver gets faster while it is compiled, and its rate decides how many requests share a wake-up. |
| **They take turns for each operation** | On a busy host, 20 of 30 ratios were within 6% of one. The outliers were mostly first rows, which paid for the write-back of the load, so the script now pauses after loading. |

One driver process sends only a few thousand requests a second in a closed loop. No node is paced then, and wake-ups are most of the cost: routers were up to 15% cheaper than in 0.2.0, and the totals
about equal. So this benchmark finds regressions and wasted work. It does not show the gains of the point path.

## The worst gap

A scan of 60 documents of 3 KB in key order took 2,840 µs on 3 shards, against 823 for an `$in` of about 15. Ranges are interleaved, so every shard owns later keys, and each sent 60 documents. The cost grew with the cluster.

A scan with a limit, in key order, whose filter is exactly one interval of keys, now reads its first range alone, then the next four, and then the rest. On 6 shards it fell from 5,420 to 1,920 µs. A scan that
does not reach its limit in five ranges takes two more rounds. With any other filter the first range may hold few matches, so all shards are still asked at once. So they are with `allowPartialResults`, which would otherwise wait for an unavailable shard in each round.

An `$in` before 60 shards costs a router about 300 µs for 13 calls, of which their messages alone take an estimated 170. [Three smaller changes](router_steps.md#cold-memory-and-repeated-fields) concern it and follower reads.

## Projections and scans of large documents

One run on a slow guest had release 0.2.0 at 0.88 of the CPU time for projections of 100 KB, and at 0.86 for range scans. These are repeats on a host with a load average near 100.

| Workload | Release 0.2.0 / current, in each run | The release against itself |
|---|---|---|
| Range scan | 1.36, 1.39, 1.56, 1.37, 1.44, 1.39 | 0.99, 0.99 |
| Projection, the current binary first | 0.86, 0.98, 0.82, 0.79, 0.88, 0.98 | 1.04 |
| Projection, the release first | 1.00, 0.89 | |
| Projection, in random order | 0.93, 1.12, 0.99, 0.96, 1.04 | 1.06 |

On that host, the scans' regression did not recur. That of projections recurred in a fixed order, and its cause was not found. It is not the size: documents of 3 KB gave 0.83. A request takes about three context switches, which lead
both profiles, and no function stands out. I suspected that the first binary of each turn pays for the order, but the release against itself does not show that, so the benchmark is unchanged.

**On a quiet machine the slower projections did not reproduce.** This is 2c98954 with `benchmarks/driver_workloads.js --document-bytes 100000 --rounds 5`, once in each order of the binaries. The release against itself gave 1.02 to 1.05.

| Workload | CPU time of release 0.2.0 / current, in each order |
|---|---|
| Projection | 1.02, 1.01 |
| Read | 0.99, 1.01 |
| Range scan | 1.49, 1.43 |
