# One `$group` exhausted a member's memory

**Found by** a tester of access control and extreme input (a model).

**Symptom:** 1,000 `$first` accumulators of a string of 8 MB took each primary in turn past 2 GiB.

**Cause:** The limit was checked after all accumulators had copied the value. Sort keys and index keys of 32 nested
paths were built in the same way.

**Fix:** All three check between fields.

**Tests:** `tests/regressions/limits/group_accumulators_exhaust_shard.py`; `PipelineTest.LimitsTheSortKeyOfOneDocument`.
