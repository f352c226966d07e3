# The config primary's turns with a large catalog

**Problem.** With 10,000 empty collections and the balancer on, one turn of the config primary's loop took 0.6 to 1.5 s, and caused an
election every few seconds. The balancer compared each of its histories with every collection, and each collection with every
reported statistic. The coordinator, each shard's copy of the shard list, and the planners of creations and drops each passed over all
collections at every change.

## What changed

| Work | Now |
|---|---|
| The coordinator, listings | A `CollectionScan` visits each name once, and then the names that have changed. A listing that has drained it holds one state of the catalog, although it yielded. |
| Planners, the shard list, `removeShard` | Indexes of the renames in progress and of each shard's range count |
| The balancer | Indexes the statistics in the background, and skips a collection that is too small and idle for any decision. It searches 1,024 ranges per collection and round for merges. |
| A map or delta of over 1,024 ranges | Copied in slices, corrected by the delta since the copy began, and serialized in the background |
| A rename | From cluster version 0.3, its entry has no ranges. A range's version is read as at least the key version. |

Rejected without being built: restarting a listing or an encoding after a change, which starves while ranges move; making the log's
application wait for an encoder, which delays fenced ranges; and preparing a rename's full map in the background, which needs three
separate stages and still serializes the entry on the loop.

The balancer still looks at every collection's totals in each round, because shards report all of them. That takes many short turns.

## Measured

One shard, on 4 CPUs of a host with a load average of 70 to 100, one run each. The figure is the highest `loop_lag` of a config member, and
includes waits for a CPU.

| Step | Longest turn |
|---|---|
| 10,000 collections of 50 ranges: creation, balancer rounds, a listing | 8, 9 and 7 ms |
| `dropDatabase` of those | 63 ms |
| One collection of 500,000 ranges: splits of 10,000 keys, a router's first load, balancer rounds, the drop | 21, 11, 5 and 6 ms |
| Its rename, with the ranges in the entry | 745 ms, and 3 elections |
| Its rename, without them | 9 ms |

**Still in one turn:** the entry of a command that itself names many things (`dropDatabase`, a large `split` or `mergeChunks`), the
comparison of a shard with the catalog after that shard's recovery or reset, and the loading of the catalog at a member's start.

## The test

Simulated time counts only the work that code declares, so the quadratic loop would have taken none. `CollectionMap::begin` therefore
declares a pass over all collections. `LargeCatalogScenario` found one such pass that was still left, in the shard list.
