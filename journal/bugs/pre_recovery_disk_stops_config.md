# A shard on a disk from before recover-config stopped the config service

**Found by** a tester of the operator's tools (a model).

**Symptom:** A follower was down during `recover-config`, and later the only survivor of its shard. The config primary
then declared its own, current catalog outdated, for good.

**Cause:** A shard that names another config service counted as proof that the caller had been replaced.

**Fix:** `recover-config` records the identifiers that it replaces. A shard that names one of them, and may have lost
entries, passes to the new service and is repaired. The shards log these identifiers with the list of shards, and the next
recovery adds them to its own. Without that, a disk from before two recoveries still stopped the service, because the first
one's record was lost with its catalog. It costs 8 bytes per recovery.

**Tests:** `tests/regressions/operations/pre_recovery_disk_stops_config.py`, also with `twice`.
