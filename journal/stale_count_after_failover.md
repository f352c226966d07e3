# `count` was stale after a failover

**Found by** a tester of routing (a model).

**Symptom:** It gave 1,020,000 for 920,000 documents.

**Cause:** The new primary reported a checkpoint's total, and the router trusted any total of 1,000,000 or more.

**Fix:** While it has segments from a checkpoint, a shard also reports the documents in `max_segment_bytes` of its data
as the possible excess. The router scans unless the total less the excess reaches the threshold. Scanning whenever such
segments remain would have made every large collection's `count` a scan, since they are not all measured again.

**Tests:** `tests/regressions/routing/count_is_stale_after_failover.py`.
