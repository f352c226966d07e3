# A rename's target was not listed

**Found by:** A reviewer of lifetimes and concurrency (a model).

**Symptom:** During `renameCollection` with `dropTarget`, `listCollections` omitted the target and `listIndexes` answered 26.
`mongodump` skipped it and exited with 0.

**Cause:** The target's record is removed several commits before the source's record takes its name. Only `get_routing` waited for
that interval, and it checked before two suspensions, so a `drop` could also be acknowledged without effect (by reading; not
reproduced).

**Fix:** The source's record keeps the summary of the replaced collection, and listings show it until the rename commits. A
request for that one name waits, and both readers now check with no suspension before they read.

Letting every listing wait was rejected: one rename behind a dead shard would block `listCollections` and the status page.

**Test:** `tests/regressions/review/rename_target_is_unlisted.py`, `IndexPlansTest.RenameRecordsTheCollectionThatItReplaces`.
