# A malformed pipeline array crashed a router

**Found by** a tester of access control and extreme input (a model).

**Symptom:** An array with the keys "1" and "0" caused a read out of bounds.

**Cause:** `aggregate` found its first stage by the key "0" in one place and by position in another, where it did not
check the type.

**Fix:** It finds the stage once, by position, and that stage also decides the privilege.

**Tests:** `tests/regressions/limits/pipeline_array_key_crashes_router.py`.
