# `recover-config` renumbered the shards

**Found by** a tester of backups, and two others (a model).

**Symptom:** After the recovery, a collection with a global index took no writes. A coordinator could not drop its last collection if a participant had been discarded,
and recovery tokens reported no outcome.

**Cause:** The shards got the identifiers from 1 on, and the list's version began again. Shards kept their former list, and took an unknown identifier for a shard that might yet answer.

**Fix:** [Each shard keeps its identifier](../recovery_identity.md). A shard's cached list belongs to the config service that issued it. A transaction's peer is looked up by its
replica set, which also ends the commits that an earlier recovery has left unfinished.

**Tests:** `tests/regressions/backup/recover_config_breaks_global_index.py`, also with `--added`; `global_indexes/indexed_writes_fail_after_recover_config.py`,
`leads/discarded_participant_blocks_drop.py` and `leads/commit_outcome_lost_by_recover_config.py`.
