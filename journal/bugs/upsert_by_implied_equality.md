# Upserts whose filter implied the shard key were refused

**Found by:** A tester of the clients (a model).

**Symptom:** On a sharded collection, an upsert by `{$in: [9, 9]}`, `{$all: [9]}` or an `$or` of one clause failed with code 61.

**Cause:** The router looks for equalities in the filter's BSON, without the simplifications that the parser and MongoDB make.

**Fix:** It also accepts these three forms, from each of which MongoDB 7.0 takes the inserted value.

**Test:** `upsert_by_implied_equality` in `tests/regressions/clients/command_differences.py`.
