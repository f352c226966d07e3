# Sorts after `$in` were hundreds of times slower than without the index

**Found by** a tester of queries (a model).

**Symptom:** A sort after lists of 256 and 20,000 values took 40 s. A sort by an array's field after an `$in` did not end in 45 s on 30 documents.

**Cause:** A merged scan sought every prefix for every interval of the sorted field. It also cached a document's first entry under the plan's common prefix, where the store does not have it, so each later entry derived all keys again.

**Fix:** Beyond 10,000 combinations, the scan reads the hull of the intervals and filters. The cache holds the stored entry. The two queries take 0.5 s each.

**Cost:** With more than four prefixes, a sparse list over a large collection reads all entries between its first and last value.

**Tests:** `tests/regressions/queries/merged_index_scan_multiplies_lists.py` and `merged_index_scan_is_quadratic.py`.
