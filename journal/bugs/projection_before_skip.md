# A stage fails on a document that a later `$skip` discards

**Found by** a tester of queries (a model).

**Symptom:** `[{$sort}, {$project: {share: {$divide: [4, "$count"]}}}, {$skip: 1}]` fails with code 2 if the first document has a count of zero. MongoDB 7.0.34 returns the others.

**Cause:** MongoDB's optimizer moves `$skip` before `$project`. Waybill ran stages in their order.

**Fix:** A compiled pipeline runs `$skip` and `$limit` before the transformations that directly precede them. Without an earlier `$sort`, shards would still transform every
document, which a second tester (a model) showed after `$unwind`. So a transformation with an operator that directly precedes a `$skip` now runs on the router.
That sends whole documents to the router; a plain projection cannot fail, and stays on the shards.

**Tests:** `tests/regressions/clients/command_differences.py project_before_skip`, `tests/regressions/clients/skip_after_unwind_fails.py`, `PipelineTest.TransformsOnlyTheDocumentsThatASkipKeeps`.
