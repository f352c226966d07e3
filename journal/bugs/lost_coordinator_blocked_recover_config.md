# A lost coordinator blocked `recover-config` for good

**Found by** a tester of other reports' leads (a model).

**Symptom:** `recover-config --discard` never succeeded while an intact shard had prepared a transaction of the discarded one.

**Cause:** The recovery waited for the transaction, which could be decided only with a catalog and a router.

**Fix:** The shards learn first which sets the recovery keeps. Its steps then pass the transactions of the others, which [the operator decides afterwards](../recovery_identity.md).

**Tests:** `tests/regressions/leads/lost_coordinator_blocks_recover_config.py`, and `recover_config_keeps_lost_decision.py` beside it.
