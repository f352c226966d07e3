# Legal upserts and update pipelines were refused

**Found by** a tester of clients and queries (a model).

**Symptom:** Code 61 for an upsert by `{tenant: {$in: [1]}}`, or by `_id` under the key `_id.tenant`. An update failed on a
constant in a branch that `$cond` did not take.

**Cause:** The selection of a key compared whole paths and plain equalities only. The parser evaluated every constant expression.

**Fix:** The selection takes both forms, and the shard still evaluates such a filter. In an update's pipeline, a constant that
fails stays an expression. MongoDB does fail on it in `find` and `aggregate`, so those are unchanged.

**Tests:** `tests/regressions/clients/command_differences.py upsert_by_parent_of_shard_key upsert_by_in_of_one_value
update_with_guarded_constant`, `src/query/update_test.cc`.
