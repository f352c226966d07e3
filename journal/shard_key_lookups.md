# Requests by a shard key other than `_id`

## Problem

Documents are stored by shard key and `_id`. A request that gives only the shard key, such as a tracking number, is
therefore a prefix scan. It bypasses the document cache and seeks in both write-back layers and every RocksDB level. In a
profile of the primary those seeks and their key comparisons were 28% of the samples.

## Options

| Option | Assessment |
|---|---|
| A stored record from shard key to `_id` | Also helps with cold data and unknown keys, through Bloom filters. It costs a read and a write per insert, and the recipient of a migration must rebuild it. Not built. |
| **A cache in memory from shard key to document key** | Chosen. It stores nothing and changes no format. |

An entry says "no other document has this shard key". A removal keeps that true, so only an applied put of another
document invalidates it. The document itself then comes from the ordinary cache. A shard key with several documents is
never entered, and pays one extra seek.

## Result

`waybill bench --shard-key tracking_number`, main mix, 50,000 documents on one shard, alternating runs. The host had a load
average near 60, so the figures are noisy and only their ratio means anything.

| Variant | Shard CPU, µs per operation |
|---|---|
| Prefix scan | 74.8, 74.4, 64.5 |
| With the cache | 46.6, 68.5, 60.1 |

The cache won each pair, by 38%, 8% and 7%. The rest of the gap to a key on `_id` includes the scan request's planning and
the `_id` index that each insert maintains; I did not separate the two.

The simulator did not reach this path at first, because each of its filters on the shard key also gave `_id`. The probe
showed that.
