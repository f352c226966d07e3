# A failed createIndexes ended other clients' cursors

**Found by:** A tester of the core (a model).

**Symptom:** While a build succeeded on one shard and failed on another, 24 of 25 cursors without a hint failed with 175.

**Cause:** A shard's planner chose the index as soon as its own part was built, and the rollback then removed it.

**Fix:** Every build has the two rounds of [failed_index_build_expires_documents.md](failed_index_build_expires_documents.md).
Until the second, the index has `is_build_uncommitted`, and the planner does not choose it. A hint or a continued scan still may,
because the index is listed before the second round reaches every owner. Cost: one more config entry and round to the owners per
build.

**Test:** `tests/regressions/routing/failed_build_kills_cursors.py`.
