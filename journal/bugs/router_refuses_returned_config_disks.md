# A router refused the config members' original disks

**Found by:** A tester of the operator's tools (a model).

**Symptom:** A router started while the config members had no volumes. After their directories were put back, it failed every request until its restart.

**Cause:** It bound itself to the identifier of the first list of shards, also of an empty one.

**Fix:** Routers and the status observer bind only to a catalog that lists a shard, and the archiver waits for one. Users of an empty catalog count as
unverified (`dropped_user_outlives_refutation.md`), so the original catalog's replace them.

**Test:** `tests/regressions/operations/router_refuses_returned_config_disks.py`.
