# The balancer

## Problem

Shards must end within 10% of the mean size and within 1.5 times the mean load, and then nothing should move. Size and load
are two goals for one set of moves, so a balancer that serves each alone can undo its own work.

## Design

- **Moves are chosen from the shards' statistics, not from the ranges.** A shard reports segments of about 1% of its data and
  256 sampled keys. A move is any interval of them and splits ranges as needed, so the result does not depend on how the
  collection happens to be split.
- **Load moves take hot keys with little data. Size moves take cold data,** and may use only half of the recipient's load
  tolerance. A size move thus never causes a load move.
- **A shard is entitled to its hottest key plus half a mean share.** Otherwise one hot document would make it shed all other
  keys, and the size rule would send data back for ever.
- **An overloaded shard gives to many recipients in one decision,** because its rates are stale for seconds after any move.

## What failed

`benchmarks/scale.js balancer`: 60 shards, then 66, with 200,000 shipments of 2 KB and 10,000 operations/s. Sizes are the
lowest and highest shard as multiples of the mean.

| Version | From one shard | After adding 6 | At the start of the next workload |
|---|---|---|---|
| First | 0.92-1.14 | 0.84-1.07 | 0.55-1.47 |
| Minimum difference 512 KiB, and overload must last 6 s | 0.95-1.50 | 0.92-1.03 | 0.92-1.03 |
| Segments divided again after a shard shrinks | 0.99-1.07 | 0.93-1.03 | 0.93-1.03 |

1. **The minimum difference was 1 MiB,** which is 15% of these small shards. It decided the first two columns.
2. **One two-second report was enough for a load move.** Between two workloads the generator reads every shipment in key
   order, and sizes fell out of balance exactly then. The likely cause is that the balancer followed the scan. With the
   lowest rate of the last 6 seconds as the trigger, it no longer happens.
3. **The first donor stopped at 1.5 times the mean.** Its segments had been cut while it held all data, so each was half a
   mean share. The shard divided a segment again only if it had grown, and no recipient had room for one. The policy's unit
   test missed this because its model recomputes the segments in every round. The fix made convergence slower, 78-94 s
   against 40 s, on a host that was also busier; the balancer now goes on to place the remainder in small moves.

## What remains

With increasing keys and a Zipf law over age, most traffic goes to shipments inserted in the last few seconds, which are
all in the last range. The balancer keeps the sizes even (0.95-1.06) and moves the tail from shard to shard, with 7
migrations per second. That only lowered the busiest shard from 66 to 22-30 times the mean over 10 seconds. Spreading such
traffic needs bounds among keys that do not exist yet, which opaque keys do not allow. A hashed key does it.

## A change of primary

A new primary reported zero load until its first interval ended, which lowered the mean and made every other shard look
overloaded. Four step-downs on three evenly loaded shards started 6 migrations on b21c06d. Now it says that its load is
unknown for two intervals, the balancer waits, and the same run starts none (one run each, on a shared host).

It also measured every segment again, because the last checkpoint could lack 10 s of writes.

| Option | Assessment |
|---|---|
| Log each write's change of size | Exact, but every write pays, on three members. Not built. |
| Measure only the segments that changed | Under a hashed key that is all of them. Not built. |
| **Checkpoint after an eighth of a segment has changed; measure one `max_segment_bytes` again** | Chosen. |

A collection of up to 64 MiB per shard is exact again after a failover. A larger one may be off by at most 8 MiB, or 0.2%,
per failover under writes, until its segments split or move. Only the balancer and `collStats` use these sizes.

## A change of primary, with real shards

Unit tests covered the new primary's `is_load_incomplete` and the policy that honours it, but not the line of the balancer that connects
them. `BalancerScenario.ChangeOfPrimaryMovesNoRange` runs three evenly loaded shards through a step-down and a crash. It counts no move.
Without that line, or with a primary that never sets the flag, it counts one move after the step-down and four after the crash.
