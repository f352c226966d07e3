# An index did not sort after an equality on null

**Found by** a tester of clients and queries (a model).

**Symptom:** `find({deleted: null}).sort({time: 1})` failed with code 292 despite the index `{deleted: 1, time: 1}`.

**Cause:** Null also matches `undefined`, so the equality is two ranges of the index, and their concatenation is not sorted.

**Fix:** The plan omits the range of `undefined`, and each batch checks that it is empty in the state that it reads. If the first batch finds
an entry, the shard plans again and sorts in memory. A later batch reads the same snapshot, or after its loss fails with code 175.

**Still open:** An empty array has that key too, so one such document makes its shard sort in memory. A merge of the two ranges was not
built: a position, and the tracking of moved documents, assume that the scan visits entries in the order of their keys.

**Cost:** one more seek for each batch. A member of 69cc460 cannot continue this plan, so during an upgrade such a cursor fails with code 175
if its upgraded member dies and an old one takes over.

**Tests:** `tests/regressions/clients/command_differences.py sort_by_index_after_null`, `tests/cluster/index_scans.test.js`. The case
`sort_by_index_after_empty_array` shows what is open.
