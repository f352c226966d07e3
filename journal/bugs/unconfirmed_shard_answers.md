# A rolled-back shard answered before its repair

**Found by:** Reading the fix `rolled_back_shard_contradicts_catalog.md` (a model).

**Symptom:** An idle router's `collStats` counted 100 documents of a collection that had been recreated empty. A backup exited with 0 and held
none of the 100 documents of a collection whose shard key the shard had lost.

**Cause:** `get_collection_size` did not wait for the confirmation. A backup reads a member's snapshot under the keys that the catalog implies, and the
shard had its documents under the former ones.

**Fix:** The size waits as a read does. A backup compares each owner's shard key with the catalog's at its cut, and otherwise takes another cut; five take 30 s.

**Not changed:** `count` was refused already, because below 1,000,000 documents it scans. `read_changes` still does not wait. It returns only
the log's writes and the recovery's entry, and the repair adds no change to either: after a lost move, drop and index, a stream returned the same nine events before and after it.

**Test:** `tests/regressions/operations/unconfirmed_shard_answers.py`.
