# The shard key did not sort after an equality

**Found by** a tester of clients and queries (a model).

**Symptom:** GridFS could not download a file of 110 MiB under the key `{files_id: 1, n: 1}`: code 292.

**Cause:** The planner compared the sort with the key from its first field.

**Fix:** It skips leading fields that have one value. A member of 69cc460 would continue the position of a descending scan in ascending
order. So such a scan has no position: the router cuts its intervals after each batch, and an old member sorts the rest in memory.

**Tests:** `tests/regressions/clients/shard_key_index_does_not_sort.py`, `tests/cluster/index_scans.test.js`,
`tests/regressions/upgrade/mixed_index_scans.py`.
