# A sort with a limit, and `distinct`, failed far below the memory limit

**Found by** a tester of clients and queries (a model).

**Symptom:** Code 292 for a result of 10 MB from six shards, and for 1,000,000 distinct integers.

**Cause:** The router kept up to twice the limit for each shard. `distinct` was a `$group` and a `$sort`, with over 100 bytes for
each value.

**Fix:** Before it fails, the router combines the shards' buffers and keeps the first `limit` of all. `distinct` merges into one
ordered set of strings; the shards' stages are unchanged. A merge of shards that return sorted batches still holds one document of
each.

**Tests:** `tests/regressions/clients/top_k_sort_fails_on_many_shards.py`, `tests/regressions/clients/command_differences.py
distinct_below_size_limit`.
