# A merge of large documents failed as a sort

**Found by:** A tester of the clients (a model).

**Symptom:** With one document of 14 MB on each of eight shards, a sort by the shard key or by an index failed with code 292, also at `limit(1)`.

**Cause:** A merge holds a batch of each shard, which is at least one document. The router compared their sum with `query_memory_bytes`.

**Fix:** That limit applies only once a shard's batches need a sort on the router. A merge still counts toward `max_running_query_bytes`, so
by default it can hold the largest documents of about 60 shards.

**Test:** `tests/regressions/clients/merge_of_large_documents_fails.py`.
