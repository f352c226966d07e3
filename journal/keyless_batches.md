# Batches of writes without the shard key

## Problem

A statement without the shard key looks its document up on every shard, and then writes it by key. The statements of a command ran one after
another, so each paid for its own messages and commits. At 100,000 shipments, 1,000 unordered `updateOne` by `_id` took 2,390 ms and 1,800 ms of CPU time;
MongoDB took 167 and 512.

## Options

| Option | Assessment |
|---|---|
| Send each statement to all shards, as MongoDB does for `_id` | Two documents with one `_id` on different shards would both change, and a move could apply a statement twice or never. Rejected. |
| A look-up request for many statements | The fewest messages, but a second protocol beside the first, gated on the cluster version. Not built. |
| **Run the existing protocol for many statements at once** | Chosen. Concurrent requests already share packets and log entries, and shards need no change. |

A shard keeps one attempt number for each command, and voids the writes of lower ones. Concurrent statements with their own numbers
would void each other, so a group shares one. Each statement still writes at most once under that number. One that does not finish in its
first attempt runs alone afterwards, under a higher number, once the whole group has ended.

Only statements with different values in a leading equality on one field form a group. A batch of claims from one queue would otherwise all find the same document, and all but one would fail.

## Results

One run of `benchmarks/query_shapes.js` for each row, on a busy host, as CPU ms / wall ms:

| 1,000 unordered statements | Before | After | MongoDB beside "after" |
|---|---|---|---|
| `updateOne` by `_id` | 1,800 / 2,390 | 236 / 212 | 572 / 219 |
| `updateMany` by barcode | 1,360 / 1,630 | 276 / 215 | 793 / 284 |
