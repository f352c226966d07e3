# The shard key did not sort after an equality

**Found by** a tester of clients and queries (a model).

**Symptom:** GridFS could not download a file of 110 MiB under the key `{files_id: 1, n: 1}`: code 292.

**Cause:** The planner compared the sort with the key from its first field.

**Fix:** It skips leading fields that have one value. A descending sort still runs in memory: a member of 69cc460 would continue
such a scan's position in ascending order. So does a sort after an equality on null, which is two ranges of an index.

**Tests:** `tests/regressions/clients/shard_key_index_does_not_sort.py`, `tests/cluster/index_scans.test.js`.
