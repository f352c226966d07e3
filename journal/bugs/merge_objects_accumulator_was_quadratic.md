# The accumulator `$mergeObjects` was quadratic

**Found by** a tester of queries (a model).

**Symptom:** A group with 10,000 field names took over 12 s.

**Cause:** Each input rebuilt the whole accumulated document.

**Fix:** The accumulator keeps its fields in a map, and builds the document for the result. A field counts about 100 bytes more toward the group's memory.

**Test:** `tests/regressions/queries/merge_objects_accumulator_is_quadratic.py`.
