# Range size follows the data

## Problem

Ranges were split at 64 MiB into pieces of 32 MiB. At 120 TB that is 3.6 million ranges: a map of 200 MB on each router, against a limit of 64 MiB. A shard also
kept a segment for each 32 to 64 MiB, and sent all of them in each report to the balancer: about 25,000 per terabyte, and 180 MB per round for 120 shards (calculated).
And the balancer moved at most 64 MiB per round, and waited 2 s whenever a recipient had not yet measured its last range.

## Options

| Option | Assessment |
|---|---|
| Operators raise `max_range_bytes` | It applies to every collection, and a map that has grown too large does not shrink. |
| A limit of a fixed part of the collection, for splits only | With increasing keys, an old range never grows. The count is then twice the divisor times the logarithm of the growth: 105,000 at 120 TB (calculated). |
| **That, and merges up to half of the limit's growth** | Chosen. Below 625 GiB nothing changes. |

`RangeLimitsTest` grows a collection with increasing keys to 120 TB. A divisor of 16,384, my first guess, peaked at 69,000 ranges, because a merge of neighbours
of unequal sizes often stops well below its limit. With 10,000 it stays below the 50,000 for which the map was measured.

A shard's segments grow to a 1,024th of its part of the collection, which bounds a report at about 2,000 segments per collection. A range is split only between segments,
so on few large shards the ranges are larger than the limit.

## Moves

A move is not bound to one range, so its size is a separate choice: a sixteenth of the donor's data, up to 1 GiB. The donor holds the changes during a move in memory,
up to 256 MiB. If all of a shard's peak writes fell into the moving range, that would last 50 s, in which the slowest pace of the I/O budget still moves 1 GiB. Moves for load stay at 64 MiB, so that they relieve the donor soon.

The recipient measures each new range before it gets the next. That scan reads only keys and pointers, but paid the I/O budget for whole documents, so it took as long
as the move. It now pays 256 bytes for a document in a value file.

None of this has run at terabytes. The policies are tested on synthetic statistics.
