# Choosing a query's plan by trials

## Problem

Release 0.2.0 ranked plans by fixed rules: more equalities first, then a range, then the older index. Of 67 common query shapes on
a million shipments, 26 cost at least ten times MongoDB's CPU time, and nothing reported it. `{service, phone}` took 1,581 ms against 2.5,
because the index on `service`, with three values, was older than the one on `phone`. The usual keyset page took 1,256 ms against 2.1.

## Options

| Option | Assessment |
|---|---|
| Better fixed rules | No rule can know that `service` has three values and `phone` a million. Kept only as the first guess. |
| Histograms for each index | They must be refreshed, and are wrong after a move or an import. They say nothing about two correlated fields, or about how soon an ordered scan reaches its limit. Not built. |
| The storage engine's size estimate for a key range | It has the granularity of a block, and omits the entries that are only in memory, which are the ones that queries by time select. Not built. |
| Race whole plans and cache the winner for the query's shape, as MongoDB does | The cached plan is wrong for the next customer with a thousand times the rows, and a race fetches documents for every loser. Not built. |
| **Count index entries for each query, cheapest candidate first** | Chosen. |

A count reads no documents, and a step in an index costs about a sixteenth of a fetch. The trial with the least cost so far always
continues, so each loser costs about as much as the winner's count. Nothing is stored, so nothing can be stale.

A count cannot tell when an ordered scan reaches its limit, so such a candidate also gets a sample that evaluates the filter. If every
candidate exceeds 16,384 entries, the cost for each match in a sample of 256 decides: all plans find the same matches.

## Constraints

- A scan continues on another member or shard by its index and position. So the plan is chosen once, in the first batch, and the continuation names it.
- A member of release 0.2.0 cannot continue a merge of several ranges. Merges are therefore offered only at the new cluster version.
- For the same reason, the bounds that an index uses while it has arrays did not change. They decide which of a document's entries
  returns it, so two releases must agree on them within one scan. Only the bounds without arrays use escaped characters of a regular expression's prefix.

## Results

`benchmarks/query_shapes.js` at 100,000 shipments, one run on a host with a load average near 80, server CPU ms:

| Shape | Waybill | MongoDB 7.0 |
|---|---|---|
| `{service, phone}` | 0.83 | 2.34 |
| `service` and ten minutes | 0.92 | 1.66 |
| Keyset page | 1.27 | 2.49 |
| Five depots and a service, newest 20 | 1.51 | 2.28 |
| `$expr` on the shard key | 0.28 | 1.04 |
| `service`, newest 20 | 2.70 | 2.32 |
| A depot's newest 20 | 8.26 | 5.88 |
| `distinct` of 40 values | 3.54 | 2.13 |
| `$in` of 10,000 barcodes | 340 | 182 |

The median ratio of the 42 shapes was 0.55. A winning sample's documents are read again by the scan, which explains the two rows with a limit
that are slower than MongoDB. The long `$in` has not been profiled.

The same run showed two costs that no choice of plan removes. A phone prefix such as `/^\+4479/` had no bounds, because the prefix ended at the
first backslash (116 ms against 1.8). An `$or` of 500 pairs tested each fetched document against the branches one by one (565 ms against 108).
With escapes in the prefix, and with `BranchIndex`, which finds the branches by their common equality, a second such run gave 0.77 ms against 2.5, and 49 against 124.

At a million shipments, one run in which both systems ran at once gave only hints, since some later shapes came out negative. The worst ratios to MongoDB's CPU time were 6.9 for `distinct` of the customers,
4.0 for the `$in` of 10,000 barcodes, and 2.1 for a depot's newest 20. The first reads one document for each value, because a key has lost the type of its number.

## The worst shapes, profiled

The negative figures had another cause than the two systems' running at once. The meter took its idle usage five seconds after the import, while the followers still built indexes, for 17 s at 600,000 shipments.
It now waits for two idle seconds, and the benchmark fails on a negative figure.

Server CPU ms at 600,000 shipments, one run each on a host with a load average near 100. MongoDB's are of 200,000 shipments on that host.

| Shape | Before | After | MongoDB | Change |
|---|---|---|---|---|
| A depot's newest 20 | 10.8, and 22 after a restart | 5.7 | 6.3 | The value cache |
| Keyset page of a depot | 12.4 | 5.6 | 12.5 | The value cache |
| `$or` of 500 pairs | 136 | 61 | 125 | The value cache |
| `distinct` of 5,000 customers | 322 | 42 | 47 | Both; not measured apart |
| `distinct` of 40 depots | 3.1 | 1.1 | 1.6 | Both; not measured apart |
| `$in` of 10,000 barcodes | 250, and 594 after a restart | 293 | 160 | The value cache |
| The same | 293 | 284 | 160 | Batches of up to 250 ms, so fewer plans. Within the noise. |

- **The value cache.** A scan in the background read the cache but could not fill it, so a repeated query fetched each document from RocksDB and decompressed its block again, while the cache stayed empty.
  The loop now adds those documents after the batch. A full cache takes one in 16, so that a large scan evicts little; that cost to the main job was not measured.
- **Skipping.** `distinct` sought the next value after 16 entries. A seek opens an iterator on every level, and reads that short never entered the scan cache. It now steps over up to 256 entries,
  and after a value with more it seeks at once, apart from a test at the 4th, 16th and 64th value.
- **The long `$in` remains near twice MongoDB's time.** 53% is one RocksDB iterator and seek for each value on each shard, and 21% is planning. An engine call that visits many ranges with one iterator was not built.
- **Ending a winning sample early** would save its second read, but was not built: ten recent matches would then select an ordered scan of the whole collection.

A [group on the shard key](joins_and_spilling.md#a-group-on-the-shard-key) took 872 ms, and one on another unique field, which the router merges, 2,822.

The whole benchmark then ran once at 300,000 shipments on that host, one system after the other, with equal answers. The median ratio was 0.50. The highest were 2.06 for a depot's newest 20, which **misses** 2
because the winning sample is read twice, 1.82 for `distinct` of the customers, 1.55 for a depot's keyset page, and 1.34 for the `$in` of 10,000.

At a million shipments on a quiet guest, the first attempt ended with MongoDB's error 292 for a `$group`, so the benchmark now passes `allowDiskUse`. [The second](../docs/performance.md#queries) **misses** both goals:
the median is 0.53, `$sample` takes 13.8 times MongoDB's CPU time and `distinct` of the customers 10.8 times. Neither showed at 300,000 shipments, and neither was profiled.
