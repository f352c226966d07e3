# A stage fails on a document that a later `$skip` discards

**Found by** a tester of queries (a model). **Open.**

**Symptom:** `[{$sort}, {$project: {share: {$divide: [4, "$count"]}}}, {$skip: 1}]` fails with code 2 if the first document has a count of zero. MongoDB 7.0.34 returns the others.

**Cause:** MongoDB's optimizer moves `$skip` before `$project`. Waybill runs stages in their order.

**Why it is open:** No fix was built. Only the router can skip, so the same swap would move the projection of an unsorted pipeline from the shards to the router. The differential test
also disables that optimizer, and would then see an error on one side only.

**Test:** `tests/regressions/clients/command_differences.py project_before_skip`.
