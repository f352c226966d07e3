# A stage fails on a document that a later `$skip` discards

**Found by** a tester of queries (a model).

**Symptom:** `[{$sort}, {$project: {share: {$divide: [4, "$count"]}}}, {$skip: 1}]` fails with code 2 if the first document has a count of zero. MongoDB 7.0.34 returns the others.

**Cause:** MongoDB's optimizer moves `$skip` before `$project`. Waybill ran stages in their order.

**Fix:** A compiled pipeline runs `$skip` and `$limit` before the transformations that directly precede them. The division between shards and router is
unchanged, so this covers every pipeline with a defined order.

**Limits:** Without a sort, shards still transform every document. Which ones `$skip` discards is then undefined, so the failing one may as well be a result.
Swapping there would send whole documents to the router.

**Tests:** `tests/regressions/clients/command_differences.py project_before_skip`, `PipelineTest.TransformsOnlyTheDocumentsThatASkipKeeps`.
