# addShard of a reset shard's former members stopped the config service

**Found by:** A tester of the operator's tools (a model).

**Symptom:** `addShard` answered ok. Two seconds later the config service declared its catalog outdated, for good.

**Cause:** `addShard` accepted a set that was about to be retired, and the retired set's refusal counted as proof of a later catalog.

**Fix:** `addShard` refuses such a set, and a retirement proves nothing about the catalog.

**Test:** `tests/regressions/operations/readded_former_set_stops_config.py`.
