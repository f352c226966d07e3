# `cluster set` after `recover-config` erased the earlier settings

**Found by** a tester of backups (a model).

**Symptom:** A `cluster set` within 10 s of the recovery removed all other values from every node.

**Cause:** The new catalog adopted the members' copy only at their next poll. A change before that started from no values, with a later version.

**Fix:** The recovery reads the copy of each shard's members, and commits the latest with the catalog. Members of an earlier release do not answer that, so the polls remain.

**Tests:** `tests/regressions/backup/recover_config_loses_settings.py`.
