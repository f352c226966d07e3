# An intermediate document above 16 MiB fails a pipeline at `$sort` or `$limit`

**Found by** a tester of the clients (a model). **Open.**

**Symptom:** `$set` doubles a document of 9 MB, and `$sort` and a small `$project` follow. That fails with code 10334. A replica set of MongoDB 7.0 accepts it; `mongos` was not tried.

**Cause:** The limit on a result also applies to the shard's half of a pipeline.

**Why it is open:** No fix was built. A higher limit raises the size of a shard's reply and the memory of a router's cursor, whose bounds would have to be checked again.

**Test:** `tests/regressions/clients/intermediate_document_above_16_mib.py`.
