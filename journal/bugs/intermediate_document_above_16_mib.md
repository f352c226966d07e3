# An intermediate document above 16 MiB fails a pipeline at `$sort` or `$limit`

**Found by** a tester of the clients (a model).

**Symptom:** `$set` doubles a document of 9 MB, and `$sort` and a small `$project` follow. That fails with code 10334. A replica set of MongoDB 7.0 accepts it; `mongos` was not tried.

**Cause:** The limit on a result also applies to the shard's half of a pipeline.

**Fix:** A pipeline's output may have 64 MiB, like the value of an expression, and only the cursor applies the limit of a client's result. No bound on memory
rises: one document's results of `$unwind` could already fill a reply of 128 MiB.

**Test:** `tests/regressions/clients/intermediate_document_above_16_mib.py`.
