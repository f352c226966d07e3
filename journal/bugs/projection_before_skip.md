# A stage fails on a document that a later `$skip` discards

**Found by** a tester of queries (a model).

**Symptom:** `[{$sort}, {$project: {share: {$divide: [4, "$count"]}}}, {$skip: 1}]` fails with code 2 if the first document has a count of zero. MongoDB 7.0.34 returns the others.

**Cause:** MongoDB's optimizer moves `$skip` before `$project`. Waybill ran stages in their order.

**Fix:** A compiled pipeline runs `$skip` and `$limit` before the transformations that directly precede them. The division between shards and router is
unchanged, so this covers the pipelines with an earlier `$sort`.

**Limits:** Without an earlier `$sort`, shards still transform every document. Swapping there would send whole documents to the router. Which ones `$skip`
discards is then usually undefined, but not after `$unwind` of a single document, as a second tester (a model) found. That pipeline still fails;
`tests/regressions/clients/skip_after_unwind_fails.py` is its open case.

**Tests:** `tests/regressions/clients/command_differences.py project_before_skip`, `PipelineTest.TransformsOnlyTheDocumentsThatASkipKeeps`.
