# `count` was stale after a failover

**Found by** a tester of routing (a model).

**Symptom:** It gave 1,020,000 for 920,000 documents.

**Cause:** The new primary reported a checkpoint's total, and the router trusted any total of 1,000,000 or more.

**Fix:** While it has segments from a checkpoint, a shard also reports the documents in `max_segment_bytes` of its data
as the possible excess. The router scans unless the total less the excess reaches the threshold. Scanning whenever such
segments remain would have made every large collection's `count` a scan, since they are not all measured again.

**Tests:** `tests/regressions/routing/count_is_stale_after_failover.py`.

## Documents of mixed sizes

A tester of this fix (a model) deleted 80,000 small documents beside 160 of 8 MB, and got 1,070,160 for 990,160 after a step-down. The excess
assumed documents of the average size. A checkpoint is now also due after 8,192 removals, and the excess is at least eight times that.
An excess survives until its segment is measured again, so more than eight failovers that each follow such removals could exceed it; that was not tried.

**Test:** `StatisticsTest.CheckpointBoundsTheRemovalsOfSmallDocuments`. The tester's script writes 1.3 GB, so it is not among the cases.

## Ranges that return, and many failovers

Another tester (a model) got 1,076,100 for 996,100 in two ways: with ten step-downs that each followed 8,000 removals, and with a range that left
a shard, was emptied and returned just before a step-down. The checkpoint still had that range's former sizes. The entry that begins an incoming move
now replaces the checkpoint. A checkpoint also counts the failovers that its oldest segment has survived, and the excess grows with each.

**Tests:** `StatisticsTest.CheckpointForgetsARangeBeforeItReturns` and `StatisticsTest.EachFailoverAddsToThePossibleExcess`.

[A journal of inserts and deletes](../exact_counts.md) has since replaced these bounds, and their unit tests.
