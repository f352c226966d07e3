# Nested results overflowed the router's stack

**Found by:** A tester of inputs (a model).

**Symptom:** 900 stages of `$setWindowFields` built a document of 150,000 levels, and the sort's key encoder crashed the router. `$lookup` did the same.

**Cause:** Expressions and projections checked the depth of their results, and other stages did not.

**Fix:** Windows, groups, buckets, joins and facets refuse a result of more than 200 levels. The limit of stored documents, 180, would refuse a join of two valid
ones. The check skips any value below 1,405 bytes. Stages that cannot nest, such as `$unwind`, do not pay for it.
A test of memory in `extreme_keys.test.js` nested its 2 MiB document 300 levels deep. It now groups 300 times by the same 2 MiB, without the nesting.

Sources form a chain whose length views multiply, to 158,000 in a trial that ended in a timeout. It is now limited to 21,000, which 20 nested pipelines of 1,000 stages do not
exceed. Paths of two million components in 50 positions, deep regular expressions and `$reduce` with eight wrapping expressions crashed nothing.

**Tests:** `tests/regressions/inputs/window_outputs_overflow_router_stack.py` and `inputs/nested_results_overflow_router_stack.py`.
