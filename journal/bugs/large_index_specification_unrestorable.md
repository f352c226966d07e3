# A large index specification did not restore

**Found by:** A tester of operations (a model).

**Symptom:** Every restore of a collection with a specification of 86,995 bytes, which b21c06d allowed, failed on the limit of 64
KiB.

**Cause:** The limit for new indexes also applied to restored ones.

**Fix:** A restore is exempt from it, and from the check that the name is UTF-8.

**Test:** `tests/regressions/operations/large_index_specification_unrestorable.py`.
