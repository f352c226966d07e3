# An index did not sort after an equality on null

**Found by** a tester of clients and queries (a model).

**Symptom:** `find({deleted: null}).sort({time: 1})` failed with code 292 despite the index `{deleted: 1, time: 1}`.

**Cause:** Null also matches `undefined`, so the equality is two ranges of the index, and their concatenation is not sorted.

**First fix:** The plan omitted the range of `undefined`, and each batch checked that it was empty. An empty array has that key too, so one such
document made its shard sort in memory, and a cursor that lost its snapshot could fail with code 175.

**Fix:** The scan merges the ranges (`shard/index/merged_entries.h`). The two keys have the same length, so it reads an entry of `undefined` as if it had
null. Positions and the tracking of moved documents then still see one ordered range. Skipping only the empty arrays, which never match, was not built: an
entry does not show which of the two it stands for, so a first batch would have to fetch all their documents.

**Cost:** one more seek for each interval of a batch, and copies of the entries if it finds any. A member of 69cc460 cannot continue this plan, so during an upgrade such a cursor fails with code 175
if its upgraded member dies and an old one takes over.

**Tests:** `tests/regressions/clients/command_differences.py sort_by_index_after_null`, `tests/cluster/index_scans.test.js`. Also the case
`sort_by_index_after_empty_array`, and `merged_entries_test.cc`.
