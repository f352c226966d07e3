# A range that moved away and back served its former copy after a lost majority

**Found by** a tester of the operator's tools (a model).

**Symptom:** A follower was down while a range moved to another shard, took writes there and moved back. The shard then recovered from that
follower alone. It served the copy from before the first move. Losing what only two lost disks held is documented, but nothing logged
`shard_ranges_lost`, and `restore --shard` refused a backup that held the writes.

**Cause:** The repair takes for lost only the keys that the catalog gives the shard and the shard does not own.

**Fix:** None; still open. The catalog does not know when a range arrived: splits and merges raise its version too, and only the last 256
migrations are kept, without their keys. A new field would change the stored routing table during a rolling upgrade. `restore --shard`
also keeps existing documents, so the repair would have to delete the former copy, which without a backup is the only one. Neither was built.

**Tests:** `tests/regressions/operations/returned_range_serves_former_copy.py`, which is expected to fail.
