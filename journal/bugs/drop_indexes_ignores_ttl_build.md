# dropIndexes ignored a running build

**Found by:** A tester of expiry (a model).

**Symptom:** `dropIndexes: "*"` waited for the build of a TTL index and answered ok. The index stayed and deleted documents.

**Cause:** The router selected identifiers from a list that hides unfinished builds.

**Fix:** The listing carries the building indexes separately, and `dropIndexes` selects from both. The config service aborts the
whole build through the rollback of a failed one, with code 276.

**Test:** `tests/regressions/expiry/drop_indexes_ignores_ttl_build.py`, `IndexPlansTest.DropAbortsTheBuildOfItsIndex`.
