# A range that moved away and back served its former copy after a lost majority

**Found by** a tester of the operator's tools (a model).

**Symptom:** A follower was down while a range moved to another shard, took writes there and moved back. The shard then recovered from that
follower alone. It served the copy from before the first move. Losing what only two lost disks held is documented, but nothing logged
`shard_ranges_lost`, and `restore --shard` refused a backup that held the writes.

**Cause:** The repair takes for lost only the keys that the catalog gives the shard and the shard does not own.

**Fix:** The catalog keeps each shard's last departures, and the repair marks such a range as [lost](../lost_ranges.md#a-range-that-moved-away-and-back).

**Tests:** `tests/regressions/operations/returned_range_serves_former_copy.py`; `ShardStepsTest`.
