# The hint of a sparse or partial global index was ignored

**Found by:** A tester of global indexes (a model).

**Symptom:** 5 of 30 documents were in a sparse global index. `deleteMany({}, {hint})` deleted all 30.

**Cause:** A shard resolved the hint among the indexes with local entries, and took any other index for the order of the documents. For the
same reason it accepted the hint of a hidden index on a prefix of the shard key.

**Fix:** `IndexSet` also compiles the global indexes, and a scan in key order filters by the hinted one, in every batch. The router no longer
replaces a client's hint after a look-up. A cursor whose hinted index is dropped fails with 175, as with a local one.

**Cost:** None without a hint. A shard of release 0.3.0 still ignores it.

**Tests:** `tests/regressions/global_indexes/hint_of_partial_global_index_ignored.py`, and `queries/second_paths_differ.py`, which compares
about 900 statements on a plain collection with the same through views, with global indexes and in transactions.
