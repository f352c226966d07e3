# A projection failed on a document outside the limit

**Found by** a tester of clients and queries (a model).

**Symptom:** `$divide` by zero failed a sorted `find` whose limit excluded that document.

**Cause:** Shards project before the router selects.

**Fix:** A shard sends the error in place of the document, and the cursor fails when it would return it. Projecting on the router
was rejected, because a sort would then hold whole documents. A read by a list of document keys gets its errors in the same way.

**Tests:** `tests/regressions/clients/command_differences.py project_outside_limit`, `tests/cluster/index_scans.test.js`.
