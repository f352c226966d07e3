# Listings omitted a collection that was being renamed

**Found by:** A tester of routing (a model).

**Symptom:** Beside renames, 5% of the replies of `listCollections` had a collection under neither name, and `dbStats` counted none of its
documents. `listDatabases`, `config.chunks`, `$shardedDataDistribution` and `collStats` had the same fault.

**Cause:** Each listed the collections, and then read their options, sizes or ranges by name. An absent name counted as empty.

**Fix:** All use `list_detailed_collections`, which lists again if a name has lost its incarnation. It keeps the details that it has read, so
one busy name does not make it measure a whole database again.

**Tests:** `tests/regressions/routing/rename_hides_collection_from_listing.py` and `routing/rename_hides_collection_from_reports.py`.
